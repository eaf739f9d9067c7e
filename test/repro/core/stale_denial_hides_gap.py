#!/usr/bin/env python3
"""D7: a desk returns just as retention removes an accepted tip that it has missed, and gets neither the tip nor a gap.

One of 20 relays is down, so batches of probes are counted 1.5 s after they were sent. The first SYN packet of the desk's connections is lost,
so its links open 1 s late. It gets no inbound link, like a desk that does not relay. Each trial uses another desk.
--control starts the desk 3 s later, after the removal.
"""
import time

from harness import BASE_GROUP_ID, list_gaps, list_ids, log, require, run_nft, run_script, wait_until

RETENTION_SECONDS = 15
# The desk starts this many seconds before the removal.
LEAD_SECONDS = [2.9, 3.0, 2.8] * 4


def drop_first_syn_packets(node):
    """Delay each connection of node by one retransmission timeout and drop inbound ones, until heal_partition."""
    run_nft("table inet loss { set ports { type inet_service; flags dynamic; }\nchain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + node.index} tcp flags == syn tcp sport != @ports add @ports {{ tcp sport }} meta mark set 7\n}}\n"
            f"chain input {{ type filter hook input priority 0; meta mark 7 drop; tcp dport {node.peer_port} drop; }}\n}}")


def run_trial(network, desk, relays, lead_seconds):
    """Return whether desk ends with neither the tip nor a gap."""
    cursor = desk.get_status()["end_cursor"]
    desk.stop()
    tip_id = relays[0].store_broadcast(b"tip", channel=f"feed-{desk.index}", public="true")
    require(wait_until(lambda: tip_id in list_ids(relays[0].read_entries()), 10, 0.02), "the tip was not delivered")
    removal_time = time.monotonic() + RETENTION_SECONDS + 0.1
    require(wait_until(lambda: relays[0].get_state(tip_id) == "accepted", 11), "the tip was not accepted")
    drop_first_syn_packets(desk)
    time.sleep(removal_time - lead_seconds - time.monotonic())
    desk.start()
    network.wait_until_ready([desk])
    network.heal_partition()
    has_outcome = lambda: any("gap" in entry or entry["id"] == tip_id for entry in desk.read_entries(cursor))
    wait_until(has_outcome, 60)
    entries = desk.read_entries(cursor)
    log(f"desk {desk.index}, lead_seconds={lead_seconds}: has_tip={tip_id in list_ids(entries)}, "
        f"gaps={[entry['gap']['kind'] for entry in list_gaps(entries)]}, {desk.describe_status()}")
    return not has_outcome()


def run_scenario(network, is_control):
    *nodes, _ = network.generate_devnet(20, retention_age=f"{RETENTION_SECONDS}s")
    network.start_nodes(nodes)
    time.sleep(5)
    for desk, lead_seconds in zip(reversed(nodes), LEAD_SECONDS):
        if run_trial(network, desk, [node for node in nodes if node is not desk], lead_seconds - (3 if is_control else 0)):
            return True, f"desk {desk.index} has been ready for 60 s, and has neither the accepted tip nor a gap"
    return False, "every desk has the tip or a gap"


run_script(run_scenario)
