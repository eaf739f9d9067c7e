#!/usr/bin/env python3
"""D14, D10: two relays of 10 restart while their site is cut off, and one of them has a clock that is 5 hours ahead.

The desk with the right clock is offered one tip by the other before the heal. Later it restarts for a second.
Its retention_size is 1 MiB, so that 400 tips stand for the 80 minutes that fill the default at peak load.
--control gives the other relay the right clock.
"""
import time

from clocks import HOUR, start_with_offset
from harness import list_gaps, list_ids, log, require, run_script, send_to_all_channels, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10, history="1MiB")
    majority, desk, neighbor = nodes[:8], nodes[8], nodes[9]
    desk.set_config(retention_size="1MiB")
    network.start_nodes(nodes)
    desk.stop()
    tip_id = majority[1].broadcast(b"accepted between the two shutdowns")
    neighbor.stop()
    network.partition([desk, neighbor], majority)
    desk.start()
    start_with_offset(neighbor, 0 if is_control else 5 * HOUR)
    time.sleep(2)
    require(wait_until(lambda: desk.get_status().get("outbound_link_count"), 120), "the desk has no link in the minority")
    wait_until(lambda: tip_id in list_ids(desk.read_entries()), 20)
    log(f"in the minority, the desk's clock_offset_s is {desk.get_status()['clock_offset_s']:.0f}")
    network.heal_partition()
    network.wait_until_ready(nodes)
    require(tip_id in list_ids(desk.read_entries()), "the desk did not fetch the tip")
    require(abs(desk.get_status()["clock_offset_s"]) < 2, "the desk has a wrong network time after the heal")

    send_to_all_channels(majority[1:5], 100, b"x" * 4000, 80)
    require(wait_until(lambda: list_gaps(desk.read_entries(), ["retention"]), 20), "retention removed nothing")
    desk.broadcast(b"part 1", channel="story")
    time.sleep(12)
    desk.stop()
    network.start_nodes([desk])
    code, answer = desk.submit(b"part 2", channel="story")
    return code != 201, f"after a restart of a second, the channel's second tip gets {code} {answer.get('error', '')}"


run_script(run_scenario)
