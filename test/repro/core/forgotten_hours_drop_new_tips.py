#!/usr/bin/env python3
"""P1, D14: 7 of 8 relays run for 3 minutes with a date that is 4 days ahead. Then all 8 start with the right time.

--control runs those 3 minutes with the right date.
"""
import time

from clocks import HOUR, restart_with_offset
from harness import list_gaps, list_ids, log, run_script


def run_scenario(network, is_control):
    nodes = network.generate_devnet(8)
    relays, sender = nodes[:7], nodes[7]
    restart_with_offset(relays, 0 if is_control else 96 * HOUR)
    time.sleep(200)  # Network time is settled after 1,024 probe replies.
    restart_with_offset(nodes, 0)
    time.sleep(20)
    log("all clocks are right, and all nodes are ready")
    other_id = relays[1].store_broadcast(b"from a desk that had the wrong date")
    tip_id = sender.broadcast(b"from the desk that was off", channel="feed", public="true")
    time.sleep(35)
    logs = [relay.read_entries() for relay in relays]
    missing_count, state = sum(tip_id not in list_ids(entries) for entries in logs), relays[1].get_state(other_id)
    return missing_count > 0 or state != "accepted", (
        f"{missing_count} of {len(relays)} other nodes lack the accepted tip, with {sum(len(list_gaps(entries)) for entries in logs)} gaps; "
        f"the tip of one of them is {state}; {relays[1].describe_status()}")


run_script(run_scenario)
