#!/usr/bin/env python3
"""Every fdatasync of the log takes 4 s, and succeeds, on all relays but the sender. With --control it takes 2 s."""
import collections
import glob
import os
import time

from harness import log, map_in_parallel, run_script, start_feed


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    sender, slow_nodes = nodes[-1], nodes[:-1]
    network.start_nodes(nodes)
    sender.broadcast(b"first", channel="first", public="true")
    time.sleep(2)
    delay = "2s" if is_control else "4s"
    map_in_parallel(lambda node: node.start_injection("fdatasync", "delay_exit=" + delay, glob.glob(os.path.join(node.inbox_directory, "0*"))), slow_nodes)
    ids = start_feed(sender)
    warnings = collections.Counter()
    for _ in range(60):
        time.sleep(1)
        warnings.update(slow_nodes[1].list_warnings() + ["sender:" + code for code in sender.list_warnings()])
    states = collections.Counter(sender.get_state(tip_id) for tip_id in list(ids))
    return warnings["storage_failed"] > 0, f"warnings in 60 polls: {dict(warnings)}; tips: {dict(states)}"


run_script(run_scenario)
