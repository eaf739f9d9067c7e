#!/usr/bin/env python3
"""N6, D16: after one period of rationing, feeds at 78% of max_broadcast_rate are refused indefinitely.

Each client submits at a constant rate and discards a refused tip, so there is no backlog.
--control omits the burst that causes the rationing.
"""
import threading
import time

from harness import log, map_in_parallel, require, run_script, wait_until

FEED_COUNT, MAX_BROADCAST_RATE, TOTAL_RATE, INTERVAL_SECONDS, INTERVAL_COUNT = 8, 100, 78, 30, 5


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    network.run_command("operator", "set", f"max_broadcast_rate={MAX_BROADCAST_RATE}")
    nodes = [network.join_desk(True) for _ in range(FEED_COUNT)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == FEED_COUNT + 1 for node in nodes), 60), "the last roster is not in force")
    answers = []

    def count_strict_nodes():
        return sum("tokens_required" in node.list_warnings() for node in nodes)

    def submit_burst(node):
        for _ in range(60):
            node.submit(b"burst item", 0, channel="feed", public="true")

    def submit_feed(node):
        due_time = time.monotonic() + node.index / TOTAL_RATE
        while True:
            time.sleep(max(due_time - time.monotonic(), 0))
            due_time = max(due_time + FEED_COUNT / TOTAL_RATE, time.monotonic() - 0.2)
            answers.append(node.submit(b"feed item", 0, channel="feed", public="true"))

    if not is_control:
        require(wait_until(lambda: map_in_parallel(submit_burst, nodes) and count_strict_nodes() == FEED_COUNT, 30), "the burst required no tokens")
        log("tokens are required")
        require(wait_until(lambda: count_strict_nodes() == 0, 100), "tokens stay required")
        log("tokens are no longer required")
    for node in nodes:
        threading.Thread(target=submit_feed, args=(node,), daemon=True).start()
    for _ in range(INTERVAL_COUNT):
        first_index = len(answers)
        require(not wait_until(count_strict_nodes, INTERVAL_SECONDS, 1), "the constant load required tokens")
        recent_answers = answers[first_index:]
        refusals = [body["message"] for code, body in recent_answers if code == 429]
        summary = f"{len(refusals)} of {len(recent_answers)} submissions in {INTERVAL_SECONDS} s were refused: {set(refusals)}"
        log(summary)
    return len(refusals) > 0.03 * len(recent_answers), f"after {(INTERVAL_COUNT - 1) * INTERVAL_SECONDS} s without rationing, {summary}"


run_script(run_scenario)
