#!/usr/bin/env python3
"""D14: after a loss of most logs and a backward step of the clocks, running nodes get false time gaps again and again.

All relays restart with empty logs and with clocks that are corrected by an hour. With --control, the clocks do not step.
"""
import shutil
import time

from clocks import HOUR, restart_with_offset
from harness import list_gaps, list_ids, log, require, run_script, stop_nodes, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(9)
    restart_with_offset(nodes, HOUR)
    nodes[1].broadcast(b"lost tip")
    stop_nodes(nodes)
    for node in nodes:
        shutil.rmtree(node.inbox_directory)
    restart_with_offset(nodes, HOUR if is_control else 0)
    require(wait_until(lambda: all(node.read_entries() for node in nodes), 40), "a node has neither the lost tip nor a gap")
    time.sleep(30)
    gap_counts = [len(list_gaps(node.read_entries())) for node in nodes]
    tips = []
    for index in range(150):
        tips += [(node, node.store_broadcast(b"tip %d" % index, channel="feed", public="true")) for node in nodes]
        time.sleep(1)
    require(wait_until(lambda: all(node.get_status().get("pending_count") == 0 for node in nodes), 120), "tips stay pending")
    logs = [node.read_entries() for node in nodes]
    require(all({tip_id for _, tip_id in tips} <= set(list_ids(entries)) for entries in logs), "a node lacks a tip")
    new_gaps = [entry["gap"] for entries, count in zip(logs, gap_counts) for entry in list_gaps(entries)[count:]]
    log(f"first new gaps: {new_gaps[:3]}")
    failed_count = sum(node.get_state(tip_id) == "failed" for node, tip_id in tips)
    return bool(new_gaps or failed_count), f"every node has all {len(tips)} later tips; {len(new_gaps)} new gaps, {failed_count} tips failed"


run_script(run_scenario)
