#!/usr/bin/env python3
"""Desks that reach only a fifth of the relays, and those only by TCP, blame their own UDP. With --control, they reach none."""
import collections
import time

from harness import require, run_script, wait_until

NODE_COUNT = 30
ANSWERING_COUNT = 6


def run_scenario(network, is_control):
    nodes = network.generate_devnet(NODE_COUNT)
    network.start_nodes(nodes)
    desks = nodes[ANSWERING_COUNT:]
    network.partition(desks, nodes, ("udp",))
    network.partition(desks, nodes if is_control else desks, ("tcp",))
    causes_by_desk = {desk: set() for desk in desks}

    def record_causes():
        for desk, causes in causes_by_desk.items():
            causes.update({"udp_blocked", "network_unreachable"}.intersection(desk.list_warnings()))
        return all(causes_by_desk.values())

    require(wait_until(record_causes, 120), "some desks named no cause")
    time.sleep(15)
    record_causes()
    counts = collections.Counter(cause for causes in causes_by_desk.values() for cause in causes)
    return "udp_blocked" in counts, f"{len(desks)} desks named the causes {dict(counts)}"


run_script(run_scenario)
