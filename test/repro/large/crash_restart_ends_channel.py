#!/usr/bin/env python3
"""A crash with a restart after 2 s, as by the systemd unit, must not be charged as an outage of 15 s or more.

With --control, the desks stop cleanly at the same moment."""

import signal
import time

import harness

# The first tip's acceptance stores a checkpoint, and the next one follows after 10 s.
CRASH_DELAY_S = 9
RESTART_DELAY_S = 2
UNREADY_WARNINGS = {"catching_up", "clock_unsynchronized", "no_majority", "roster_stale"}


def has_caught_up(desk):
    status = desk.get_status()
    return status and not UNREADY_WARNINGS & {warning["code"] for warning in status.get("warnings") or []}


def run_desk(desk, is_control):
    harness.require_answer(desk.submit_until_answered(b"first", 120, channel="story"), 201)
    time.sleep(CRASH_DELAY_S)
    stopped_at = time.monotonic()
    desk.stop(signal.SIGTERM if is_control else signal.SIGKILL)
    time.sleep(RESTART_DELAY_S)
    desk.start()
    harness.wait_until(lambda: has_caught_up(desk), 12, "the catch-up", 0.2)
    outage_s = time.monotonic() - stopped_at
    answer = desk.submit_until_answered(b"second", channel="story")
    harness.require_answer(answer, 201, 202, 409)
    return answer[0], outage_s


def test_crash(network, is_control):
    network.start_operator()
    desks = network.add_desks(674)
    stopped_desks = network.add_desks(75) + network.add_desks(250, is_relay=False)
    network.wait_until_ready(1000, desks)
    for desk in stopped_desks:
        desk.stop()
    network.wait_until_ready(1000)
    harness.publish_roster(network)
    codes, outages = zip(*harness.map_parallel(lambda desk: run_desk(desk, is_control), desks[10:22]))
    return 409 in codes, (f"{codes.count(409)} of {len(codes)} channels refused their second tip with 409; "
                          f"the desks had caught up {min(outages):.1f} to {max(outages):.1f} s after their stop")


if __name__ == "__main__":
    harness.run_test(test_crash)
