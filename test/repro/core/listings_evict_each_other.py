#!/usr/bin/env python3
"""S10: 40 desks restart in turn and list the log of a relay whose index reads take 100 ms.

The listings have ended once the relay stops reading its indexes. --control does not delay the reads.
"""
import glob
import os
import time

from harness import log, map_in_parallel, require, run_script, stop_nodes, wait_until

RELAY_COUNT, DESK_COUNT = 4, 40
SENDER_COUNT, TIPS_PER_SENDER, TIPS_PER_SECOND = 24, 2500, 400
READ_DELAY_MICROSECONDS = 100000
START_INTERVAL, IDLE_DURATION, LISTING_TIMEOUT = 0.3, 5, 60


def send_tips(sender):
    start_time = time.monotonic()
    for index in range(TIPS_PER_SENDER):
        time.sleep(max(start_time + index * SENDER_COUNT / TIPS_PER_SECOND - time.monotonic(), 0))
        sender.store_broadcast(b"tip", channel="feed", public="true")


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    relays = [network.join_desk(is_relay=True) for _ in range(RELAY_COUNT)]
    desks = [network.join_desk(is_relay=False) for _ in range(DESK_COUNT)]
    network.start_nodes(network.nodes)
    map_in_parallel(send_tips, desks[:SENDER_COUNT])
    require(wait_until(lambda: all(desk.get_status().get("pending_count") == 0 for desk in desks), 60), "tips stay pending")
    log(f"{SENDER_COUNT * TIPS_PER_SENDER} tips are accepted")

    slow_relay = relays[0]
    stop_nodes(desks)
    # Staggered starts put the listings at different pages.
    for desk in desks:
        desk.start()
        time.sleep(START_INTERVAL)
    time.sleep(2)
    slow_relay.start_injection("pread64", f"delay_enter={1 if is_control else READ_DELAY_MICROSECONDS}",
                               glob.glob(os.path.join(slow_relay.inbox_directory, "*.index")))

    def count_reads():
        with open(os.path.join(slow_relay.directory, "strace.log"), "rb") as trace_file:
            return trace_file.read().count(b"pread64(")

    read_count = 0
    for elapsed_seconds in range(IDLE_DURATION, LISTING_TIMEOUT + 1, IDLE_DURATION):
        time.sleep(IDLE_DURATION)
        previous_count, read_count = read_count, count_reads()
        log(f"{read_count} index reads; {slow_relay.describe_status()}")
        if read_count == previous_count:
            return False, f"the listings ended within {elapsed_seconds - IDLE_DURATION} s and {read_count} index reads"
    return True, f"the listings have not ended after {LISTING_TIMEOUT} s and {read_count} index reads"


run_script(run_scenario)
