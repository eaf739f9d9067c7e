#!/usr/bin/env python3
"""D7: 4 upgraded relays of 12 return after the others' retention has passed, just as 4 other relays stop.

The other 8 run the programs of 5e65a64, from PREVIOUS_BINARY_DIRECTORY in the environment. --control upgrades them too.
retention_age = "30s" stands for an absence of over 24 hours.
"""
import os
import time

from harness import list_gaps, list_ids, map_in_parallel, require, run_script, wait_until


def run_scenario(network, is_control):
    require("PREVIOUS_BINARY_DIRECTORY" in os.environ, "PREVIOUS_BINARY_DIRECTORY is not set")
    new_program, network.program = network.program, os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    nodes = network.generate_devnet(12)
    staying, leaving, returning = nodes[:4], nodes[4:8], nodes[8:]
    if is_control:
        network.program = new_program
    for node in staying + leaving:
        node.set_config(retention_age="30s")
        node.start()
    network.program = new_program
    network.start_nodes(returning)
    network.wait_until_ready(nodes)
    time.sleep(8)
    for node in returning:
        node.stop()
    tip_id = staying[1].broadcast(b"a one-shot tip")
    require(wait_until(lambda: all(not list_ids(node.read_entries()) for node in staying + leaving), 70, 1),
            "retention did not remove the tip")
    for node in returning:
        node.start()
    require(wait_until(lambda: all(node.get_status() for node in returning), 30, 0.05), "the returning relays did not start")
    map_in_parallel(lambda node: node.stop(), leaving)
    network.wait_until_ready(returning)

    def count_nodes_without_gap():
        logs = [node.read_entries() for node in returning]
        return sum(tip_id not in list_ids(entries) and not list_gaps(entries) for entries in logs)

    wait_until(lambda: count_nodes_without_gap() == 0, 45, 1)
    network.start_nodes(leaving)
    wait_until(lambda: count_nodes_without_gap() == 0, 25, 1)
    silent_count = count_nodes_without_gap()
    return silent_count > 0, f"{silent_count} of 4 returning relays lack an accepted tip without a gap, with all 12 relays ready again"


run_script(run_scenario)
