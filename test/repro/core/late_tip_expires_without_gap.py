#!/usr/bin/env python3
"""D7: a tip is accepted after 16 hours in its sender's outbox, and a reader is away for the next 10 hours.

All settings are default, and all clocks agree. The script skips hours by a clean restart with a later clock.
--control keeps the sender off for 1 hour instead of 16.
"""
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import list_gaps, list_ids, log, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10)
    relays, sender, reader = nodes[:8], nodes[8], nodes[9]
    offset = compute_offset(0)
    restart_with_offset(nodes, offset)
    network.partition([sender], relays + [reader])
    tip_id = sender.store_broadcast(b"stored just before the desk was switched off")
    sender.stop()
    network.heal_partition()

    offset += (1 if is_control else 16) * HOUR
    restart_with_offset(relays + [reader], offset)
    time.sleep(15)
    require(not list_ids(reader.read_entries()), "the tip left its sender too early")
    reader.stop()
    restart_with_offset([sender], offset)
    require(wait_until(lambda: sender.get_state(tip_id) == "accepted", 90), f"the tip is {sender.get_state(tip_id)}")
    other_id = relays[1].broadcast(b"a fresh tip")
    log("both tips are accepted while the reader is off")

    offset += 10 * HOUR
    restart_with_offset(relays + [sender], offset)
    time.sleep(10)
    restart_with_offset([reader], offset)
    wait_until(lambda: tip_id in list_ids(reader.read_entries()) or list_gaps(reader.read_entries()), 40)
    entries = reader.read_entries()
    require(other_id in list_ids(entries), "the reader has not caught up")
    require(all(tip_id in list_ids(relay.read_entries()) for relay in relays), "a relay does not retain the tip")
    has_tip, gaps = tip_id in list_ids(entries), list_gaps(entries)
    return not has_tip and not gaps, f"after 10 hours away: has_tip={has_tip}, {len(gaps)} gaps; {reader.describe_status()}"


run_script(run_scenario)
