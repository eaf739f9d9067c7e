#!/usr/bin/env python3
"""After all clocks have stepped back to before a desk's time gap, its restart fails a delivered tip and ends its channel.

The channel is opened after the step.
--control omits the step.
"""
import time

from clocks import HOUR, restart_with_offset
from harness import list_gaps, list_ids, require, run_script, wait_until

CHANNEL = {"channel": "feed", "public": "true"}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, retention_age="20s")
    sender = nodes[-1]
    restart_with_offset(nodes, HOUR)
    nodes[1].broadcast(b"a removed tip")
    sender.stop()
    nodes[1].broadcast(b"a missed tip")
    require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in nodes[:-1]), 90), "retention did not remove the tips")
    restart_with_offset([sender], HOUR)
    require(wait_until(lambda: list_gaps(sender.read_entries(), ["time"]), 30), "the sender has no time gap")
    require(wait_until(lambda: not list_ids(sender.read_entries()), 60), "the sender's retention did not remove the tip")
    for node in nodes:
        node.set_config(retention_age="1h")
    offset = HOUR if is_control else HOUR - 600
    restart_with_offset(nodes, offset)
    tip_id = sender.store_broadcast(b"tip 1", **CHANNEL)
    restart_with_offset([sender], offset)
    require(wait_until(lambda: all(tip_id in list_ids(node.read_entries()) for node in nodes), 60), "tip 1 was not delivered")
    wait_until(lambda: sender.get_state(tip_id) != "pending", 60)
    state = sender.get_state(tip_id)
    codes = []
    wait_until(lambda: codes.append(sender.submit(b"tip 2", 30, **CHANNEL)[0]) or codes[-1] != 429, 60)
    return state != "accepted" or codes[-1] != 201, f"the delivered tip is {state}, and its successor gets the status {codes[-1]}"


run_script(run_scenario)
