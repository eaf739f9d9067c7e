#!/usr/bin/env python3
"""P1, D14: 4 of 20 relays are down, and the wall clocks of 8 running ones step forward by 30 s, as from one time server.

--control leaves out the step.
"""
import time

from clocks import restart_with_offset, set_clock_offset
from harness import list_ids, map_in_parallel, run_script


def run_scenario(network, is_control):
    nodes = network.generate_devnet(20)[:16]
    restart_with_offset(nodes, 0)
    time.sleep(10)
    for node in nodes[8:]:
        set_clock_offset(node, 0 if is_control else 30)
    time.sleep(8)
    answers = map_in_parallel(lambda node: node.submit(b"tip", 20), nodes[:8])
    accepted_ids = {receipt["id"] for code, receipt in answers if code == 201}
    time.sleep(31)
    late_count = sum(not accepted_ids <= set(list_ids(node.read_entries())) for node in nodes)
    unready = [node.describe_status() for node in nodes if not node.is_ready()]
    return late_count > 0 or bool(unready), (f"{late_count} of 16 nodes lack some of {len(accepted_ids)} accepted tips after 30 s, "
                                             f"and {len(unready)} are not ready {unready[:1]}")


run_script(run_scenario)
