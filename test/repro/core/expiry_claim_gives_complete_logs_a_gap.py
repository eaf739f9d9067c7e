#!/usr/bin/env python3
"""S5, D7: all nodes stop cleanly with equal logs, 1 s after a tip, and start 30 hours later. Their retention is a week.

--control stops them 15 s after that tip.
"""
import time

from clocks import HOUR, restart_with_offset
from harness import list_gaps, list_ids, map_in_parallel, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(8, retention_age="168h")
    network.start_nodes(nodes)
    tip_ids = set(map_in_parallel(lambda node: node.broadcast(b"part 1", channel="story", unlimited="true"), nodes))
    tip_ids.add(nodes[0].store_broadcast(b"last tip", channel="feed", public="true"))
    require(wait_until(lambda: all(set(list_ids(node.read_entries())) == tip_ids for node in nodes), 10, 0.05), "the logs differ")
    time.sleep(15 if is_control else 0.5)
    restart_with_offset(nodes, 30 * HOUR)
    gap_count = sum(bool(list_gaps(node.read_entries())) for node in nodes)
    ended_count = sum(node.submit(b"part 2", 0, channel="story")[0] == 409 for node in nodes)
    return gap_count + ended_count > 0, f"all 8 nodes hold every tip; {gap_count} have a time gap, and {ended_count} channels answer 409"


run_script(run_scenario)
