#!/usr/bin/env python3
"""Among 20 relays without any fault, two desks with retention_size = "1MiB" each send a feed of 4 KiB tips at 15 a second.

--control uses 16 relays, among which a sender does not wait for hanging disks.
"""
import collections
import time

from harness import list_ids, map_in_parallel, run_script, wait_until

RATE, DURATION = 15, 22


def run_scenario(network, is_control):
    nodes = network.generate_devnet(16 if is_control else 20, history="1MiB")
    senders = nodes[1:3]
    for sender in senders:
        sender.set_config(retention_size="1MiB")
    network.start_nodes(nodes)

    def send_feed(sender):
        start_time, ids = time.monotonic(), []
        for index in range(RATE * DURATION):
            time.sleep(max(start_time + index / RATE - time.monotonic(), 0))
            ids.append(sender.store_broadcast(b"x" * 4096, channel="feed", public="true"))
        wait_until(lambda: sender.get_status().get("pending_count") == 0, 20)
        delivered_ids = set(list_ids(nodes[-1].read_entries()))
        return [(sender.get_state(tip_id), tip_id in delivered_ids) for tip_id in ids]

    counts = collections.Counter(sum(map_in_parallel(send_feed, senders), []))
    return counts["failed", True] > 0, f"counts by (state, is_delivered): {dict(counts)}"


run_script(run_scenario)
