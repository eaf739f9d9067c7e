#!/usr/bin/env python3
"""N6: 16 feeds send 200 tips/s, 40% of max_broadcast_rate, and all gossip links stall for 7.5 s.

--control leaves out the stall.
"""
import collections
import threading
import time

from harness import log, require, run_script

TIPS_PER_SECOND = 200
STALL_SECONDS = 7.5


def run_scenario(network, is_control):
    nodes = network.generate_devnet(16)
    network.start_nodes(nodes)
    answers = []

    def send_feed(sender):
        due_time = time.monotonic()
        while True:
            code, answer = sender.submit(b"item", 0, channel="feed", public="true")
            answers.append((time.monotonic(), sender.index, code, (answer or {}).get("message", "")))
            due_time = max(due_time + len(nodes) / TIPS_PER_SECOND, time.monotonic())
            time.sleep(max(due_time - time.monotonic(), 0))

    for node in nodes:
        threading.Thread(target=send_feed, args=[node], daemon=True).start()
    time.sleep(15)
    require(all(code in (201, 202) for _, _, code, _ in answers), "a submission was refused before the stall")
    log(f"{len(answers) / 15:.0f} tips/s")
    if not is_control:
        network.partition(nodes, nodes, ["tcp"])
    time.sleep(STALL_SECONDS)
    network.heal_partition()
    healed_at = time.monotonic()
    time.sleep(70)
    refusals = [answer for answer in answers if "rationing" in answer[3] or "maximum broadcast rate" in answer[3]]
    if not refusals:
        return False, f"none of {len(answers)} submissions was refused for the rate"
    return True, (f"{len({answer[1] for answer in refusals})} desks refused for the rate, until {refusals[-1][0] - healed_at:.0f} s after the stall: "
                  f"{dict(collections.Counter(answer[3] for answer in refusals))} of {len(answers)}")


run_script(run_scenario)
