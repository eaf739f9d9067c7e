#!/usr/bin/env python3
"""N6, D16: after one outage, feeds whose sources produce 36% of max_broadcast_rate keep the network in strict mode.

Each client submits its queue in order, one request at a time, and waits 30 s after a busy answer.
With --control, each client also limits itself to 20 submissions a second. The outage is the same.
"""
import collections
import threading
import time

from harness import log, run_script

FEED_COUNT, TIPS_PER_SECOND, OUTAGE_SECONDS, OBSERVATION_SECONDS = 12, 15, 40, 200


def run_scenario(network, is_control):
    nodes = network.generate_devnet(FEED_COUNT)
    network.start_nodes(nodes)
    start_time, stored_counts = time.monotonic(), collections.Counter({node.index: 0 for node in nodes})

    def submit_queue(node):
        earliest_time = 0
        while True:
            time.sleep(max(max(start_time + stored_counts[node.index] / TIPS_PER_SECOND, earliest_time) - time.monotonic(), 0))
            earliest_time = time.monotonic() + (1 / 20 if is_control else 0)
            if node.submit(b"feed item", 0, channel="feed", public="true")[0] in (201, 202):
                stored_counts[node.index] += 1
            else:
                time.sleep(30)

    def get_backlog_count():
        return round((time.monotonic() - start_time) * TIPS_PER_SECOND * FEED_COUNT) - stored_counts.total()

    for node in nodes:
        threading.Thread(target=submit_queue, args=(node,), daemon=True).start()
    time.sleep(10)
    network.partition(nodes, nodes)
    time.sleep(OUTAGE_SECONDS)
    network.heal_partition()
    first_backlog_count, deadline = get_backlog_count(), time.monotonic() + OBSERVATION_SECONDS
    periods, was_strict = [], False
    while time.monotonic() < deadline:
        time.sleep(1)
        is_strict = 2 * sum("tokens_required" in node.list_warnings() for node in nodes) > len(nodes)
        if is_strict != was_strict:
            log(f"tokens_required={is_strict}, client backlog {get_backlog_count()}")
            periods += [[time.monotonic(), 0]] if is_strict else []
        if was_strict := is_strict:
            periods[-1][1] = time.monotonic()
    last_backlog_count = get_backlog_count()
    return len(periods) >= 2, (
        f"in {OBSERVATION_SECONDS} s after the outage, tokens were required for {[round(end - start) for start, end in periods]} s; "
        f"the clients' backlog went from {first_backlog_count} to {last_backlog_count}")


run_script(run_scenario)
