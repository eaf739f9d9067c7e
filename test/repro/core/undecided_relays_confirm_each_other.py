#!/usr/bin/env python3
"""A desk stops, and 9 relays join 4 and fill their smaller logs with the history. They and the desk get a time gap, although they have fetched every tip.

With --control, the new relays have room for the whole history.
"""
import signal
import time

from harness import list_gaps, list_ids, require, run_script, send_to_all_channels, wait_until


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")

    def start_members(nodes):
        network.start_nodes(nodes)
        require(wait_until(lambda: all(node.get_status().get("member_count") == len(network.nodes) + 1 for node in nodes), 60),
                "the last roster is not in force")

    relays = [network.join_desk(True) for _ in range(3)]
    desk = network.join_desk(False)
    start_members(network.nodes)
    send_to_all_channels(relays, 110, b"x" * 4000, 30)
    tip_id = desk.store_broadcast(b"tip", channel="feed", public="true")
    require(wait_until(lambda: tip_id in list_ids(relays[0].read_entries()), 10, 0.05), "the tip did not spread")
    desk.stop(signal.SIGKILL)
    start_members([network.join_desk(True, retention_size="1GiB" if is_control else "1MiB") for _ in range(9)])
    time.sleep(45)
    network.start_nodes([desk])
    time.sleep(45)
    gap_counts = [len(list_gaps(node.read_entries(), ["time"])) for node in network.nodes]
    return any(gap_counts), f"the nodes have {gap_counts} time gaps, and the tip is {desk.get_state(tip_id)}"


run_script(run_scenario)
