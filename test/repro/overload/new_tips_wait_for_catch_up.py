#!/usr/bin/env python3
"""A new tip of a feed of which a desk has missed 600 waits for all other history.

With --control, the desk has missed only 100 tips of that feed.
"""
import os
import time

from harness import map_in_parallel, require, run_script, wait_until

DOWNLINK_KBIT_PER_SECOND = 1500


def send_feed(sender, tip_count, payload_size):
    for _ in range(tip_count):
        require(wait_until(lambda: sender.submit(os.urandom(payload_size), channel="feed", public="true")[0] in (201, 202), 30),
                "a feed's tip was refused")
        time.sleep(0.05)


def run_scenario(network, is_control):
    relays, (desk,) = network.create(9, 1)
    desk.stop()
    map_in_parallel(lambda sender: send_feed(sender, 800, 4096), relays[1:])
    send_feed(relays[0], 100 if is_control else 600, 100)
    time.sleep(40)
    desk.limit_downlink(DOWNLINK_KBIT_PER_SECOND)
    desk.start()
    time.sleep(12)
    code, receipt = relays[0].submit(b"new tip", 30, channel="feed", public="true")
    require(code == 201, f"the new tip got {code}")
    accepted_time = time.monotonic()
    require(wait_until(lambda: receipt["id"] in desk.read_ids(), 300, 1), "the desk never delivered the tip")
    delay = time.monotonic() - accepted_time
    missing_count = len(relays[0].read_ids() - desk.read_ids())
    return delay > 30, f"the desk delivered the tip {delay:.0f} s after its acceptance, and then lacked {missing_count} others"


run_script(run_scenario)
