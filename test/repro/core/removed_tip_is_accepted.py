#!/usr/bin/env python3
"""Senders with the default retention are interrupted with a pending tip, which the other relays deliver and then remove.

One reader is down while the tips spread, and is ready again over 10 s before the senders resume. A tip that is then
accepted must reach that reader within 30 s. FAULT is pause (the default), cut or kill. NODE_COUNT defaults to 40.
DOWN_COUNT relays are down throughout. With FEED=1, another desk sends one public tip a second.
--control keeps the default retention at all nodes.
"""
import os
import signal
import time

from harness import Reader, list_gaps, list_ids, log, map_in_parallel, require, run_script, start_feed, wait_until

FAULT, NODE_COUNT = os.environ.get("FAULT", "pause"), int(os.environ.get("NODE_COUNT", 40))
DOWN_COUNT, HAS_FEED = int(os.environ.get("DOWN_COUNT", 0)), os.environ.get("FEED") == "1"


def run_scenario(network, is_control):
    nodes = network.generate_devnet(NODE_COUNT, history="25s")[:NODE_COUNT - DOWN_COUNT]
    senders, returning_node, feed_sender, holders = nodes[-4:], nodes[-5], nodes[-6], nodes[:-6]
    others = [node for node in nodes if node not in senders]
    for node in [] if is_control else others:
        node.set_config(retention_age="25s")
    network.start_nodes(nodes)
    if HAS_FEED:
        start_feed(feed_sender)
    reader = Reader(returning_node)
    time.sleep(3)
    returning_node.stop()
    tip_ids = map_in_parallel(lambda sender: sender.store_broadcast(b"tip"), senders)
    require(wait_until(lambda: all(set(tip_ids) <= set(list_ids(node.read_entries())) for node in senders + holders[:1]), 30, 0.1),
            "the tips did not spread")
    pending = [(sender, tip_id) for sender, tip_id in zip(senders, tip_ids) if sender.get_state(tip_id) == "pending"]
    require(pending, "no tip is pending")
    if FAULT == "cut":
        network.partition(senders, others)
    for sender in [] if FAULT == "cut" else senders:
        sender.process.send_signal(signal.SIGSTOP if FAULT == "pause" else signal.SIGKILL)
    log(f"{FAULT}: {len(pending)} pending tips")
    if is_control:
        time.sleep(30)
    else:
        require(wait_until(lambda: not any(set(tip_ids) & set(list_ids(node.read_entries())) for node in holders), 70),
                "retention did not remove the tips")
    returning_node.start()
    time.sleep(1)
    network.wait_until_ready([returning_node])
    time.sleep(11)
    if FAULT == "cut":
        network.heal_partition()
    for sender in senders:
        sender.start() if FAULT == "kill" else sender.process.send_signal(signal.SIGCONT)
    log("the senders resume")

    def check_tip(pair):
        sender, tip_id = pair
        wait_until(lambda: sender.get_state(tip_id) in ("accepted", "failed"), 45, 0.1)
        state = sender.get_state(tip_id)
        log(f"node {sender.index}: {state}")
        return state, wait_until(lambda: tip_id in list_ids(reader.entries), 35 if state == "accepted" else 0)

    outcomes = map_in_parallel(check_tip, pending)
    return ("accepted", False) in outcomes, (f"(state, delivered at the returned reader): {outcomes}; "
                                             f"its gaps: {[entry['gap']['kind'] for entry in list_gaps(reader.entries)]}")


run_script(run_scenario)
