#!/usr/bin/env python3
"""A network must become ready if nearly all desks start just after its first roster.

With --control, they start once the first relays are ready."""

import os
import time

import harness

FIRST_DESK_COUNT = 3
MEMBER_COUNT = 999


def has_published_roster(network):
    with open(os.path.join(network.directory, "operator.log")) as log:
        return "roster published" in log.read()


def test_start(network, is_control):
    network.start_operator()
    desks = network.join_desks(MEMBER_COUNT - 1)
    for desk in desks[:FIRST_DESK_COUNT]:
        desk.start()
    harness.wait_until(lambda: has_published_roster(network), 30, "the first roster", 0.01)
    if is_control:
        network.wait_until_ready(FIRST_DESK_COUNT + 1)
    started_at = time.monotonic()
    for desk in desks[FIRST_DESK_COUNT:]:
        desk.start()
    try:
        network.wait_until_ready(MEMBER_COUNT)
    except harness.SetupError as error:
        return True, str(error)
    return False, f"all desks were ready after {time.monotonic() - started_at:.0f} s"


if __name__ == "__main__":
    harness.run_test(test_start)
