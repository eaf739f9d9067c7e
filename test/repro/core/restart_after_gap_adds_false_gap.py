#!/usr/bin/env python3
"""A desk returns with a true gap, and is stopped 1 s after it is ready, for half of the retention. It then gets a second gap, for tips that it has.

--control stops it 15 s after it is ready.
"""
import time

from harness import Reader, list_gaps, require, run_script, start_feed


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10, retention_age="40s")
    network.start_nodes(nodes)
    desk = nodes[-1]
    reader = Reader(desk)
    start_feed(nodes[0], 0.2)
    time.sleep(5)
    desk.stop()
    time.sleep(60)
    network.start_nodes([desk])
    time.sleep(15 if is_control else 1)
    desk.stop()
    require(list_gaps(reader.entries, ["time"]), "the first absence gave no gap")
    entry_count = len(reader.entries)
    time.sleep(20)
    network.start_nodes([desk])
    time.sleep(15)
    entries = reader.entries[entry_count:]
    require(entries and not list_gaps(entries, ["channel"]), "the desk has missed a tip of the feed in its second absence")
    gaps = [entry["gap"] for entry in list_gaps(entries)]
    return bool(gaps), f"the desk has missed no tip since its first gap; its further gaps are {gaps}"


run_script(run_scenario)
