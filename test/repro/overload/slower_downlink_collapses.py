#!/usr/bin/env python3
"""D7, D13, B1: a desk whose downlink is 1.6 times the traffic never catches up after a 30 s stop.

33 relays carry 15 tips/s of 4 KiB (0.5 Mbit/s), each in its own channel. Two desks that do not relay have a
downlink of 0.8 Mbit/s, and one is stopped for 30 s. --control does not stop it.
"""
import os
import threading
import time

from harness import log, require, run_script

TIPS_PER_SECOND = 15
DOWNLINK_KBIT_PER_SECOND = 800
OUTAGE_SECONDS = 30
CHANNEL_COUNT = 10_000
OBSERVATION_SECONDS = 130


def send_tips(senders):
    due_time = time.monotonic()
    for index in range(TIPS_PER_SECOND * 220):
        due_time += 1 / TIPS_PER_SECOND
        time.sleep(max(due_time - time.monotonic(), 0))
        senders[index % len(senders)].submit(os.urandom(4096), channel=f"story{index % CHANNEL_COUNT}", public="true")


def run_scenario(network, is_control):
    relays, (returning_desk, steady_desk) = network.create(32, 2)
    for desk in (returning_desk, steady_desk):
        desk.limit_downlink(DOWNLINK_KBIT_PER_SECOND)
    threading.Thread(target=send_tips, args=(relays,), daemon=True).start()
    time.sleep(10)
    if not is_control:
        returning_desk.stop()
        time.sleep(OUTAGE_SECONDS)
        returning_desk.start()

    def count_missing(desk):
        return len(relays[0].read_ids() - desk.read_ids())

    for _ in range(OBSERVATION_SECONDS // 10):
        time.sleep(10)
        missing_count, counters = count_missing(returning_desk), returning_desk.get_status()["counters"]
        log(f"missing {missing_count}, {returning_desk.list_warnings()}")
    require(count_missing(steady_desk) < 10 * TIPS_PER_SECOND, "the desk that never stopped has fallen behind")
    return missing_count > TIPS_PER_SECOND * OUTAGE_SECONDS, (
        f"after {OBSERVATION_SECONDS} s the desk lacks {missing_count} tips, warns {returning_desk.list_warnings()}, "
        f"and has closed {counters['links_closed_unresponsive']} links as unresponsive")


if __name__ == "__main__":
    run_script(run_scenario)
