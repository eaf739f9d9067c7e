#!/usr/bin/env python3
"""N6: at 60% of max_broadcast_rate, a desk that was paused for 6 to 7 s refuses submissions for the network's rate.

15 feeds send 20 items a second each. --control leaves out the pauses.
"""

import os
import signal
import threading
import time

import harness

FEED_RATE = 20
PAUSE_DURATIONS_S = (6, 6.5, 7, 6.5)


def run_check(environment):
    desk, *senders = environment.start_devnet(16)
    stop_event, feed_status_codes = threading.Event(), []

    def submit_item(node):
        return node.send_request("POST", "/v1/broadcasts?channel=feed&public=true&timeout=0s", b"item")

    def run_feed(sender):
        due_time = time.monotonic()
        while not stop_event.wait(max(due_time - time.monotonic(), 0)):
            feed_status_codes.append(submit_item(sender)[0])
            due_time = max(due_time + 1 / FEED_RATE, time.monotonic())

    threads = [threading.Thread(target=run_feed, args=[sender], daemon=True) for sender in senders]
    for thread in threads:
        thread.start()
    time.sleep(10)
    refusal_counts, statuses = [], []
    for duration_s in PAUSE_DURATIONS_S:
        if not environment.is_control:
            os.kill(desk.pid, signal.SIGSTOP)
        time.sleep(duration_s)
        os.kill(desk.pid, signal.SIGCONT)
        refusal_counts.append(0)
        for _ in range(120):
            refusal_counts[-1] += "maximum broadcast rate" in submit_item(desk)[1].get("message", "")
            statuses.append(desk.get_status())
            time.sleep(0.1)
    stop_event.set()
    for thread in threads:
        thread.join()
    return any(refusal_counts), (
        f"refusals for the rate per 120 submissions: {refusal_counts}; "
        f"highest broadcast_rate {max(status['broadcast_rate'] for status in statuses):.0f}; "
        f"lowest admission_probability {min(status['admission_probability'] for status in statuses):.2f}; "
        f"the other desks refused {feed_status_codes.count(429)} of {len(feed_status_codes)}")


if __name__ == "__main__":
    harness.run_script(run_check)
