#!/usr/bin/env python3
"""Relays of whose 8 neighbors only 2 have delivered an accepted tip get neither the tip nor a gap.

A channel's second tip is signed right after the first is accepted, and is sent after retention has removed the first.
7 of 14 relays have new logs, and so a time gap for the first. A firewall rule fixes their sample of neighbors: one
another and 2 others. With --control, only 2 relays have new logs, and there is no rule.
"""
import shutil
import time

from harness import list_gaps, list_ids, require, run_script, stop_nodes, wait_until

CHANNEL = {"channel": "story", "unlimited": "true"}
GAP_KINDS = ("time", "channel", "blocked")


def restart_nodes(network, nodes, retention_age):
    stop_nodes(nodes)
    for node in nodes:
        node.set_config(retention_age=retention_age)
    network.start_nodes(nodes)


def block_second_tip(network, nodes, is_control):
    """Return the relays with new logs, their gap counts before the second tip, and its ID."""
    sender = nodes[1]
    others = [node for node in nodes if node is not sender]
    erased_nodes = nodes[-2 if is_control else -7:]
    network.start_nodes(nodes)
    time.sleep(6)
    sender.broadcast(b"part 1", **CHANNEL)
    network.partition([sender], others)
    second_id = sender.store_broadcast(b"part 2", **CHANNEL)
    sender.stop()

    # A brief short retention stands for the sender's absence of a day.
    sender.set_config(retention_age="3s")
    sender.start()
    restart_nodes(network, others, "3s")
    require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in nodes), 30), "part 1 was not removed")
    sender.stop()
    sender.set_config(retention_age="24h")
    restart_nodes(network, others, "24h")
    network.heal_partition()
    if not is_control:
        network.refuse_connections("sample", erased_nodes, nodes[1:6])
        network.refuse_connections("sender", [sender], erased_nodes[2:])
    for node in erased_nodes:
        node.stop()
        shutil.rmtree(node.inbox_directory)
        network.start_nodes([node])
        require(wait_until(lambda: list_gaps(node.read_entries(), ["time"]), 40), "a time gap is missing")
    time.sleep(12)
    gap_counts = [len(list_gaps(node.read_entries(), GAP_KINDS)) for node in erased_nodes]
    sender.start()
    require(wait_until(lambda: sender.get_state(second_id) == "accepted", 120), "part 2 was not accepted")
    return erased_nodes, gap_counts, second_id


def run_scenario(network, is_control):
    erased_nodes, gap_counts, second_id = block_second_tip(network, network.generate_devnet(14), is_control)

    def list_outcomes():
        logs = [node.read_entries() for node in erased_nodes]
        return ["tip" if second_id in list_ids(entries) else "+".join(entry["gap"]["kind"] for entry in list_gaps(entries, GAP_KINDS)[count:])
                for entries, count in zip(logs, gap_counts)]

    wait_until(lambda: all(list_outcomes()), 60)
    return not all(list_outcomes()), f"part 2 is accepted, and the relays with a time gap got {list_outcomes()}"


if __name__ == "__main__":
    run_script(run_scenario)
