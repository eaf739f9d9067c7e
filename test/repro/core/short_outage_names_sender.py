#!/usr/bin/env python3
"""P4: among 1,000 members, a tip that is unsent when its desk crashes arrives just after that desk's restart.

The set-up is that of withheld_tip_fails_before_expiry. The desks run for 2 minutes, and are then off for 40 hours,
which shows what a deferral would lose. A tip counts as exposed if it arrives in those 2 minutes. --control has no
restart before the 40 hours, and counts only exposed tips.
"""
import time

from clocks import HOUR, restart_with_offset, start_with_offset
from harness import list_ids, require, run_script, wait_until
from withheld_tip_fails_before_expiry import store_unsent_tips

UPTIME_S = 120


def run_scenario(network, is_control):
    relays, offset, tips = store_unsent_tips(network)
    start_times, delays = {}, {}
    for sender, tip_id, _ in tips:
        start_times[tip_id] = time.monotonic()
        if not is_control:
            start_with_offset(sender, offset)
    deadline = time.monotonic() + UPTIME_S
    while time.monotonic() < deadline:
        for tip_id in start_times.keys() & list_ids(relays[0].read_entries()):
            delays.setdefault(tip_id, round(time.monotonic() - start_times[tip_id]))
        time.sleep(0.5)
    restart_with_offset(network.nodes, offset + 40 * HOUR)
    require(wait_until(lambda: all(sender.get_state(tip_id) != "pending" for sender, tip_id, _ in tips), 60), "tips stay pending")
    lost_count = sum(tip_id not in delays and sender.get_state(tip_id) == "failed" for sender, tip_id, _ in tips)
    return len(delays) > 0.05 * len(tips) or (lost_count > 0 and not is_control), (
        f"of {len(tips)} tips, {lost_count} failed unsent and {len(delays)} arrived {sorted(set(delays.values()))} s after their desk's start")


run_script(run_scenario)
