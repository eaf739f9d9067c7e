#!/usr/bin/env python3
"""After a suspension under traffic, the web inbox lists tips from before it above all later ones, even within one channel.

Three feeds run while three desks are suspended. With --control, the desks are stopped and started instead.
"""

import os
import signal
import threading
import time

import browser
import harness

NODE_COUNT, FEED_COUNT, DESK_COUNT, ROUND_COUNT = 12, 3, 3, 4
OUTAGE_S = 20


def run_feed(node, stop_event):
    while not stop_event.wait(0.1):
        node.submit_payload(b"%.1f" % time.monotonic(), "channel=feed&public=true&timeout=0s")


def interrupt_desk(desk, is_control):
    """Feeds leave once per round, so this waits for an arrival, as any moment has one at the peak rate."""
    cursor = desk.get_status()["end_cursor"]
    harness.wait_until(lambda: desk.get_status()["end_cursor"] != cursor, 10, "a tip", 0.002)
    if is_control:
        desk.stop_process()
    else:
        os.kill(desk.pid, signal.SIGSTOP)


def count_inversions(desk):
    """Return the number of tips that the page's request lists above a successor in their channel."""
    path = "/v1/messages/search?limit=1000&reorder_until=" + desk.get_status()["end_cursor"]
    sequence_by_tag, count = {}, 0
    for entry in reversed(desk.send_request("GET", path)[1].get("messages", [])):
        count += entry["sequence"] < sequence_by_tag.get(entry["tag"], 0)
        sequence_by_tag[entry["tag"]] = max(entry["sequence"], sequence_by_tag.get(entry["tag"], 0))
    return count


def run_check(environment):
    nodes = environment.start_devnet(NODE_COUNT)
    desks, chromium = nodes[-DESK_COUNT:], browser.Browser(environment)
    for round_index in range(ROUND_COUNT):
        stop_event = threading.Event()
        for node in nodes[1:1 + FEED_COUNT]:
            threading.Thread(target=run_feed, args=(node, stop_event), daemon=True).start()
        time.sleep(3)
        for desk in desks:
            interrupt_desk(desk, environment.is_control)
        time.sleep(OUTAGE_S)
        stop_event.set()
        end_time = time.monotonic()
        time.sleep(4)
        for desk in desks:
            desk.start_process() if environment.is_control else os.kill(desk.pid, signal.SIGCONT)
        tip_count = len(nodes[0].read_entries())
        harness.wait_until(lambda: all(len(desk.read_entries()) == tip_count and not desk.get_status()["catching_up"] for desk in desks), 60, "the catch-up", 1)
        ages_s = []
        for desk in desks:
            tab = chromium.open_inbox(desk.config)
            ages_s.append(round(end_time - float(harness.wait_until(lambda: tab.list_texts(".tip-text"), 30, "the list")[0])))
        if has_bug := max(ages_s) > OUTAGE_S / 2:
            break
    return has_bug, (f"in round {round_index + 1}, the pages' first tips are {ages_s} s older than the newest; "
                     f"{[count_inversions(desk) for desk in desks]} tips are listed above their successors")


harness.run_script(run_check)
