#!/usr/bin/env python3
"""Among 20 relays without any fault, desks with retention_age = "10s" send one anonymous tip each.

--control uses 16 relays, among which a sender does not wait for hanging disks.
"""
from harness import list_ids, map_in_parallel, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(16 if is_control else 20, history="10s")
    senders, readers = nodes[1:4], nodes[4:]
    for sender in senders:
        sender.set_config(retention_age="10s")
    network.start_nodes(nodes)

    def send_tip(sender):
        tip_id = sender.store_broadcast(b"tip")
        wait_until(lambda: sender.get_state(tip_id) in ("accepted", "failed"), 40)
        return sender.get_state(tip_id), sum(tip_id in list_ids(reader.read_entries()) for reader in readers)

    outcomes = map_in_parallel(send_tip, senders)
    return any(state == "failed" for state, _ in outcomes), f"(state, deliveries at {len(readers)} readers): {outcomes}"


run_script(run_scenario)
