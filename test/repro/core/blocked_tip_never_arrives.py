#!/usr/bin/env python3
"""A running relay never delivers an accepted tip that it holds behind a `blocked` gap.

The set-up is that of decline_with_few_holders_leaves_no_gap.py. All clocks then advance past the tip's expiry,
and past that of any renewal. With --control, the tip is not blocked.
"""
import signal
import time

from clocks import HOUR, restart_with_offset, set_clock_offset, start_with_offset
from decline_with_few_holders_leaves_no_gap import block_second_tip
from harness import decode_payload, list_ids, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(14)
    reader = nodes[-1]
    reader.start = lambda: start_with_offset(reader, 0)
    _, _, tip_id = block_second_tip(network, nodes, is_control)
    time.sleep(45)
    require(is_control or tip_id not in list_ids(reader.read_entries()), "part 2 is not blocked")
    for offset in (26 * HOUR, 59 * HOUR):
        reader.process.send_signal(signal.SIGSTOP)
        set_clock_offset(reader, offset)
        restart_with_offset(nodes[:-1], offset)
        reader.process.send_signal(signal.SIGCONT)
        wait_until(lambda: tip_id in list_ids(reader.read_entries()), 30)
    entries = [entry["gap"]["kind"] if entry.get("gap") else decode_payload(entry).decode() for entry in reader.read_entries()]
    return entries.count("part 2") != 1, f"part 2 is accepted, and 59 hours later the relay has {entries}"


run_script(run_scenario)
