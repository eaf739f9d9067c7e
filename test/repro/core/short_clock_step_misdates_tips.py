#!/usr/bin/env python3
"""The wall clocks of three desks step forward by 55 s, 20 times each. With --control the step is 65 s."""
import datetime
import time

from clocks import set_clock_offset, start_with_offset
from harness import run_script, start_feed


def get_receipt_times(node):
    return {entry["id"]: datetime.datetime.fromisoformat(entry["received_at"].replace("Z", "+00:00")).timestamp()
            for entry in node.read_entries() if "gap" not in entry}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10)
    stepped_nodes = nodes[-3:]
    network.start_nodes(nodes[:-3])
    for node in stepped_nodes:
        start_with_offset(node, 0)
    network.wait_until_ready(nodes)
    for sender in nodes[1:4]:
        start_feed(sender, 0.2)
    for step_count in range(1, 21):
        for node in stepped_nodes:
            time.sleep(2.17)
            set_clock_offset(node, step_count * (65 if is_control else 55))
    time.sleep(5)
    expected = get_receipt_times(nodes[4])
    errors = [receipt_time - expected[tip_id] for node in stepped_nodes
              for tip_id, receipt_time in get_receipt_times(node).items() if tip_id in expected]
    wrong_count = sum(error > 20 for error in errors)
    return wrong_count > 0, f"{wrong_count} of {len(errors)} entries have a received_at over 20 s after a neighbor's; at most {max(errors):.0f} s"


run_script(run_scenario)
