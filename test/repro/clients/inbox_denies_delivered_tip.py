#!/usr/bin/env python3
"""The web inbox says "Not sent" for a delivered tip, because Chromium repeats the POST after a stalled connection closes.

The tip opens a channel. With --one-shot it has none, and one click broadcasts it twice.
With --control, the stall lasts 10 s instead of 140 s.
"""

import sys
import time

import browser
import harness

TEXT = "The vote is on Friday."


def run_check(environment):
    stall_s = 10 if environment.is_control else 140
    nodes = environment.start_devnet()
    sender, reader, stalled_connections = nodes[1], nodes[2], []

    def handle_response(connection, _data):
        if stalled_connections or b"POST /v1/broadcasts" not in connection.last_request:
            return True
        connection.is_stalled = True
        stalled_connections.append(connection)
        return False

    proxy = harness.Proxy(sender.port, handle_response)
    tab = browser.Browser(environment).open_inbox(sender.write_config(environment.get_path("tunnel.toml"), api_address=proxy.address))
    tab.label_requests()
    if "--one-shot" not in sys.argv:
        tab.evaluate_expression("{ const picker = document.getElementById('channel'); picker.value = 'new'; picker.dispatchEvent(new Event('change')); }")
        tab.insert_text("#channel-name", "story")
    tab.insert_text("#draft", TEXT)
    tab.click_element("#send")
    harness.wait_until(lambda: stalled_connections, 30, "the submission's response")
    harness.wait_until(lambda: reader.count_deliveries(TEXT.encode()), 30, "the first delivery")
    outcomes = []

    def record_outcomes():
        """The page removes an accepted outcome after 2 minutes, so outcomes are collected during the stall too."""
        texts = tab.list_texts("#outcomes li:not([data-state=saving], [data-state=pending])")
        outcomes.extend(text for text in texts if text not in outcomes)
        return outcomes and not tab.list_texts("#outcomes li:is([data-state=saving], [data-state=pending])")

    deadline = time.monotonic() + stall_s
    while time.monotonic() < deadline:
        record_outcomes()
        time.sleep(0.5)
    stalled_connections[0].close_sockets()
    harness.wait_until(record_outcomes, 90, "the final outcome")
    time.sleep(8)
    delivery_count = reader.count_deliveries(TEXT.encode())
    return delivery_count != 1 or any(text.startswith(("Not sent", "Busy")) for text in outcomes), (
        f"after one click and a stall of {stall_s} s, the delivery count is {delivery_count}, and the page says {outcomes}")


harness.run_script(run_check)
