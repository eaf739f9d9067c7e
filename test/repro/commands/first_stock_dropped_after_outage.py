#!/usr/bin/env python3
"""A desk that starts during a directory outage discards most of the tokens that the honest directory then signs for it.

In the control the outage lasts 20 s instead of 130 s.
"""

import time

from harness import log, require, run_test

MIN_EXPECTED_TIP_COUNT = 24


def test(network, is_control):
    network.create(6)
    desk = network.admit_desk("desk", relay="no")
    network.run_operator("set", "token_threshold_percent=0")
    network.wait_until_settled()
    require(lambda: desk.send_tip("before the outage")[0] == 201, 60, "the desk has tokens")

    network.stop_service()
    desk.stop()
    desk.start()
    time.sleep(20 if is_control else 130)
    network.start_service()
    require(lambda: desk.send_tip("tip 0", timeout=0)[0] == 202, 60, "the desk has a token again")
    time.sleep(2)  # The requests for a first stock follow each other without an interval.
    network.stop_service()  # Otherwise the desk's share, which is large in so small a network, would refill the stock.

    tip_count, deadline, body = 1, time.monotonic() + 20, {}
    while tip_count < 64 and time.monotonic() < deadline:
        status, body = desk.send_tip(f"tip {tip_count}", timeout=0)
        if status == 202:
            tip_count, deadline = tip_count + 1, time.monotonic() + 20
        else:
            time.sleep(0.5)
    log(f"the last response was {body}")
    return tip_count < MIN_EXPECTED_TIP_COUNT, f"the first stock of 64 tokens paid for {tip_count} tips"


run_test(test)
