#!/usr/bin/env python3
"""If a read of a key file takes 3 ms, a relay compares its log far more slowly than peak load adds entries.

With --control, strace traces the same reads without a delay.
"""
import glob
import os
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = 5
OBSERVATION_S = 30
PEAK_RATE = 200
PAGE_SIZE = 1024


def check_comparison(network, is_control):
    network.start_devnet(MEMBER_COUNT)
    target = network.nodes[2]
    network.send_mock_command("report_listings")
    network.send_mock_command("send_messages", network.nodes[1].index, 430, 255)
    key_paths = require_value(
        wait_until(lambda: glob.glob(os.path.join(os.path.dirname(target.config), "**", "*.keys"), recursive=True), 220),
        "the target wrote no key file within 220 s")
    network.send_mock_command("send_messages", network.nodes[1].index, 0, 255)
    time.sleep(2)
    network.stop_node(target)
    while not network.mock_events.empty():
        network.mock_events.get()
    network.start_node(target)
    network.wait_until_ready([target])
    injection = [] if is_control else ["-e", "inject=pread64:delay_enter=3000"]
    network.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", str(target.pid), "-e", "trace=pread64", "-P", key_paths[0], *injection])
    time.sleep(2)
    positions = {}

    def read_positions():
        while not network.mock_events.empty():
            link_id, first = map(int, network.mock_events.get()[1])
            if first == 0 or link_id in positions:  # only a restarted node lists from position 0
                positions[link_id] = first
        return positions
    require_value(wait_until(read_positions, 10), "the target requested no listing")
    link_id, start_position = next(iter(positions.items()))
    time.sleep(OBSERVATION_S)
    compared_count = read_positions()[link_id] - start_position
    return compared_count + PAGE_SIZE < PEAK_RATE * OBSERVATION_S / 2, (
        f"the target compared {compared_count} to {compared_count + PAGE_SIZE} keys of one neighbor in {OBSERVATION_S} s; "
        f"peak load adds {PEAK_RATE * OBSERVATION_S}")


run_test(check_comparison)
