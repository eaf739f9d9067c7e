#!/usr/bin/env python3
"""A desk returns to over 4,096 tips, and the web inbox lists a tip from the last 30 s below all of them.

The page is checked while it stays open, after a further restart and after a refill. With --control, the desk misses no tip.
"""

import concurrent.futures
import shutil
import time

import browser
import harness

NODE_COUNT = 8
TIPS_PER_FEED = 700


def fill_feed(node):
    for index in range(TIPS_PER_FEED):
        node.submit_payload(b"feed item %d" % index, f"channel=feed&public=true&timeout={'50s' if index == TIPS_PER_FEED - 1 else '0s'}")


def run_check(environment):
    *senders, desk = environment.start_devnet(NODE_COUNT)
    tab, row_indexes = browser.Browser(environment).open_inbox(desk.config), {}
    if not environment.is_control:
        desk.stop_process()
    with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as pool:
        list(pool.map(fill_feed, senders))
    time.sleep(35)
    text = "The newest tip."
    senders[1].submit_payload(text.encode())
    for step in ("return", "restart", "refill"):
        if not environment.is_control:
            if step != "return":
                desk.stop_process()
            if step == "refill":
                shutil.rmtree(desk.data_dir)
                text = "The newest tip at the refill."
                senders[1].submit_payload(text.encode())
            desk.start_process()
        harness.wait_until(lambda: sum("payload" in entry for entry in desk.read_entries()) > len(senders) * TIPS_PER_FEED, 90, "all tips", 1)
        if step == "restart":
            tab.send_command("Page.reload")
        time.sleep(8)
        texts = harness.wait_until(lambda: tab.list_texts(".tip-text"), 30, "the list")
        row_indexes[step] = texts.index(text) if text in texts else f"{len(texts)} or more"
    return any(row_indexes.values()), f"the number of rows above the newest tip is {row_indexes}"


harness.run_script(run_check)
