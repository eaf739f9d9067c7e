#!/usr/bin/env python3
"""D14, S11: a desk returns after 30 hours with the clock of its shutdown, and its retention of 24 hours removes new tips at once.

For its first 10 s, the desk's datagrams reach only 3 of the 9 other relays, so it fetches the tips before it has a majority.
--control starts the desk with the right clock.
"""
import time

from clocks import HOUR, restart_with_offset, start_with_offset
from harness import list_gaps, list_ids, log, map_in_parallel, require, run_script, wait_until

ABSENCE_SECONDS = 30 * HOUR


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10)
    *relays, desk = nodes
    network.start_nodes(nodes)
    time.sleep(8)
    desk.stop()
    restart_with_offset(relays, ABSENCE_SECONDS)
    tip_ids = set(map_in_parallel(lambda node: node.broadcast(b"tip"), relays[:5]))
    network.partition([desk], relays[3:], ["udp"])
    start_with_offset(desk, ABSENCE_SECONDS if is_control else 0)
    time.sleep(10)
    network.heal_partition()
    network.wait_until_ready([desk])
    log(f"network_time={desk.get_status()['network_time']}, first_entry={desk.read_entries()[:1]}")
    wait_until(lambda: list_gaps(desk.read_entries()), 180, 2)
    entries = desk.read_entries()
    retained_count = len(tip_ids & set(list_ids(entries)))
    return retained_count < len(tip_ids), (f"the desk retains {retained_count} of {len(tip_ids)} accepted tips that are under 4 minutes old; "
                                           f"its gaps are {[entry['gap'] for entry in list_gaps(entries)]}")


run_script(run_scenario)
