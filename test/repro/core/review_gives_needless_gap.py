#!/usr/bin/env python3
"""A strict desk refuses a tip from its first neighbor and then gets it from more. It records a time gap if retention passes before its review.

--control keeps the default retention.
"""
import shutil
import time

from harness import list_gaps, list_ids, require, run_script, stop_nodes, wait_until


def run_scenario(network, is_control):
    directory_node = network.start_operator("--activation-delay", "5s")
    relays = [network.join_desk(True) for _ in range(6)]
    desk = network.join_desk(False)
    network.start_nodes(network.nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 8 for node in network.nodes), 60), "the last roster is not in force")
    tip_id = relays[0].broadcast(b"tip")
    network.run_command("operator", "set", "token_threshold_percent=0")
    require(wait_until(lambda: "tokens_required" in desk.list_warnings(), 60), "the desk is not strict")

    def count_events(name):
        return desk.get_status().get("counters", {}).get(name, 0)

    desk.stop()
    shutil.rmtree(desk.inbox_directory)
    network.refuse_connections("sample", [desk], [directory_node, *relays[1:]])
    desk.start()
    require(wait_until(lambda: count_events("offers_refused"), 30, 0.1), "the desk refused no offer")
    network.heal_partition()
    require(wait_until(lambda: tip_id in list_ids(desk.read_entries()), 60, 0.05), "the desk did not get the tip")
    stop_nodes(network.nodes)
    if not is_control:
        for relay in relays:
            relay.set_config(retention_age="3s")
    network.start_nodes(relays)
    time.sleep(5)
    desk.start()
    require(wait_until(lambda: count_events("reviews_completed"), 240), "no review has completed")
    gap_count = len(list_gaps(desk.read_entries(), ["time"]))
    return gap_count > 0, f"the desk has the only tip and {gap_count} time gaps"


run_script(run_scenario)
