#!/usr/bin/env python3
"""P3, D8: a desk has skipped an expired tip. Its site is then cut off, and a relay there boots with yesterday's time.

That relay stands for a host without a hardware clock, which resumes from its shutdown time until it reaches a time server.
Settings are default. The script skips 26 hours by a clean restart with a later clock.
--control boots that relay with the right time.
"""
import time

from clocks import HOUR, compute_offset, restart_with_offset, start_with_offset
from harness import list_ids, log, require, run_script, wait_until


def describe_entry(entry):
    return f"{entry['gap']['kind']} gap" if "gap" in entry else f"sequence {entry['sequence']}"


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10)
    majority, desk, neighbor = nodes[:8], nodes[8], nodes[9]
    offset = compute_offset(0)
    restart_with_offset(nodes, offset)
    desk.stop()
    first_id = majority[1].broadcast(b"part 1", channel="story")
    require(wait_until(lambda: first_id in list_ids(neighbor.read_entries()), 10), "the neighbor lacks part 1")
    neighbor.stop()
    time.sleep(12)

    restart_with_offset(majority, offset + 26 * HOUR)
    require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in majority), 90), "retention did not remove part 1")
    restart_with_offset([desk], offset + 26 * HOUR)
    second_id = majority[1].broadcast(b"part 2", channel="story")
    require(wait_until(lambda: list_ids(desk.read_entries()) == [second_id], 30), "the desk did not skip part 1")
    log(f"before the partition: {[describe_entry(entry) for entry in desk.read_entries()]}")

    network.partition([desk, neighbor], majority)
    start_with_offset(neighbor, offset + (26 * HOUR if is_control else 0))
    wait_until(lambda: first_id in list_ids(desk.read_entries()), 120)
    entries = desk.read_entries()
    return first_id in list_ids(entries), (f"the desk delivered {[describe_entry(entry) for entry in entries]}; "
                                           f"its clock_offset_s is {desk.get_status()['clock_offset_s']:.0f}")


run_script(run_scenario)
