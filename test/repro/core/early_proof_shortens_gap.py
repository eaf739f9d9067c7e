#!/usr/bin/env python3
"""After a TCP outage that outlasts retention, a relay's gap ends at the first removed tip and leaves out a later one.

6 of 18 relays are cut off. Afterwards a firewall rule fixes their sample of neighbors: one another and 3 others.
--control has no such rule.
"""
import datetime
import time

from harness import list_gaps, list_ids, require, run_script, wait_until


def get_gap_end(node):
    return max((datetime.datetime.fromisoformat(entry["gap"]["until"]).timestamp() for entry in list_gaps(node.read_entries(), ["time"])), default=0)


def run_scenario(network, is_control):
    nodes = network.generate_devnet(18, history="15s")
    majority, minority = nodes[:12], nodes[12:]
    for node in majority:
        node.set_config(retention_age="15s")
    network.start_nodes(nodes)
    time.sleep(6)
    network.partition(minority, majority, ["tcp"])
    for _ in range(2):
        time.sleep(15)
        sent_at = time.time()
        tip_id = nodes[1].store_broadcast(b"tip", channel="feed", public="true")
        require(wait_until(lambda: tip_id in list_ids(nodes[2].read_entries()), 15), "the tip did not spread")
        require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in majority), 60), "the tip was not removed")
    time.sleep(20)
    network.heal_partition()
    if not is_control:
        network.refuse_connections("sample", minority, majority[3:])
    network.wait_until_ready(minority)
    wait_until(lambda: all(get_gap_end(node) >= sent_at for node in minority), 60)
    margins = [round(get_gap_end(node) - sent_at, 1) for node in minority]
    return min(margins) < 0, f"the gaps end {margins} s after the submission of the second tip, which no relay retains"


run_script(run_scenario)
