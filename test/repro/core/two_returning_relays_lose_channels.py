#!/usr/bin/env python3
"""D10, S5: 2 of 9 relays are off for 50 s. 5 relays keep tips for 40 s, and the others for 24 hours.

--control stops only one of the two.
"""
import time

from harness import list_gaps, list_ids, log, require, run_script, stop_nodes, wait_until

CHANNEL = {"channel": "story", "unlimited": "true"}
NODE_COUNT, SHORT_RETENTION_COUNT = 9, 5


def run_scenario(network, is_control):
    nodes = network.generate_devnet(NODE_COUNT)
    desks = nodes[-1:] if is_control else nodes[-2:]
    for node in nodes[1:1 + SHORT_RETENTION_COUNT]:
        node.set_config(retention_age="40s")
    network.start_nodes(nodes)
    for desk in desks:
        desk.broadcast(b"part 1", **CHANNEL)
    stop_nodes(desks)
    nodes[0].broadcast(b"during the absence")
    time.sleep(45)
    for desk in desks:
        desk.start()
    require(wait_until(lambda: all(desk.get_status() for desk in desks), 20), "a desk did not start")
    all_ids = set(list_ids(nodes[0].read_entries()))
    require(wait_until(lambda: all(all_ids <= set(list_ids(desk.read_entries())) for desk in desks), 30), "a desk did not catch up")
    log("the desks have every tip")
    wait_until(lambda: all(desk.is_ready() and not desk.list_warnings() for desk in desks), 120)
    log(desks[0].describe_status())
    codes = [desk.submit(b"part 2", 0, **CHANNEL)[0] for desk in desks]
    gap_counts = [len(list_gaps(desk.read_entries())) for desk in desks]
    return any(gap_counts) or not set(codes) <= {201, 202}, f"the desks have every tip and {gap_counts} gaps; their channels answer {codes}"


run_script(run_scenario)
