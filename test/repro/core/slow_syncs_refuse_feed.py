#!/usr/bin/env python3
"""One public channel submits 20 tips a second for 30 s among 20 relays, while each sync of the sender takes 250 ms.

--control uses 16 relays, among which a sender does not wait for hanging disks.
"""
import collections
import time

from harness import map_in_parallel, run_script

RATE, DURATION, THREAD_COUNT = 20, 30, 40
PAYLOAD_SIZE = 4096


def run_scenario(network, is_control):
    nodes = network.generate_devnet(16 if is_control else 20)
    sender = nodes[1]
    network.start_nodes(nodes)
    sender.start_injection("fsync,fdatasync", "delay_enter=250ms")
    sender.store_broadcast(b"first", channel="feed", public="true")
    start_time, answers, pending_counts = time.monotonic() + 1, [], []

    def submit_share(first_index):
        for index in range(first_index, RATE * DURATION, THREAD_COUNT):
            time.sleep(max(start_time + index / RATE - time.monotonic(), 0))
            code, body = sender.submit(b"x" * PAYLOAD_SIZE, 0, channel="feed", public="true")
            answers.append((code, (body or {}).get("message")))
            if first_index == 0:
                pending_counts.append(sender.get_status().get("pending_count"))

    map_in_parallel(submit_share, range(THREAD_COUNT))
    return any(code == 429 for code, _ in answers), f"answers {dict(collections.Counter(answers))}; pending {pending_counts}"


run_script(run_scenario)
