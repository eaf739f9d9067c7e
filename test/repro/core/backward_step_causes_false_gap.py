#!/usr/bin/env python3
"""D14: a network whose retention has removed a tip restarts with clocks that are 60 s earlier.

Settings are default. The script skips 25 hours by a clean restart with a later clock, and waits for the removal.
--control restarts without the backward step.
"""
import time

from clocks import HOUR, restart_with_offset
from harness import list_gaps, list_ids, log, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    restart_with_offset(nodes, 0)
    tip_id = nodes[1].broadcast(b"yesterday's tip")
    time.sleep(10)
    require(all(tip_id in list_ids(node.read_entries()) for node in nodes), "a node lacks the tip")
    restart_with_offset(nodes, 25 * HOUR)
    require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in nodes), 240, 2), "retention did not remove the tip")
    require(not any(list_gaps(node.read_entries(), ["time"]) for node in nodes), "a node has a time gap before the step")
    log("all nodes have delivered and removed the only tip")
    restart_with_offset(nodes, 25 * HOUR - (0 if is_control else 60))
    time.sleep(30)
    gaps = [list_gaps(node.read_entries(), ["time"]) for node in nodes]
    return any(gaps), f"{sum(map(bool, gaps))} of {len(nodes)} nodes that missed nothing have a time gap: {[entry['gap'] for entry in max(gaps, key=len)]}"


run_script(run_scenario)
