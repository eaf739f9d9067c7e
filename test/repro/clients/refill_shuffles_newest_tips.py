#!/usr/bin/env python3
"""After a desk has refilled an erased log, the web inbox lists the newest tip below older ones.

With --control, the desk restarts with its log.
"""

import concurrent.futures
import shutil
import time

import browser
import harness

NODE_COUNT = 8
TIPS_PER_FEED = 75
REFILL_COUNT = 8
TEXT = "The newest tip."


def fill_feed(node):
    for index in range(TIPS_PER_FEED):
        node.submit_payload(b"feed item %d" % index, f"channel=feed&public=true&timeout={'50s' if index == TIPS_PER_FEED - 1 else '0s'}")


def run_check(environment):
    nodes, chromium, row_indexes = environment.start_devnet(NODE_COUNT), browser.Browser(environment), []
    with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as pool:
        list(pool.map(fill_feed, nodes))
    nodes[1].submit_payload(TEXT.encode())
    time.sleep(3)
    desk = nodes[2]
    for _ in range(REFILL_COUNT):
        desk.stop_process()
        if not environment.is_control:
            shutil.rmtree(desk.data_dir)
        desk.start_process()
        desk.wait_until_ready()
        harness.wait_until(lambda: sum("payload" in entry for entry in desk.read_entries()) > NODE_COUNT * TIPS_PER_FEED, 60, "all tips")
        tab = chromium.open_inbox(desk.config)
        texts = harness.wait_until(lambda: tab.list_texts(".tip-text"), 30, "the list")
        row_indexes.append(texts.index(TEXT) if TEXT in texts else f"{len(texts)} or more")
        tab.send_command("Page.navigate", url="about:blank")
    return any(row_indexes), f"after each of {REFILL_COUNT} starts, the number of rows above the newest tip is {row_indexes}"


harness.run_script(run_check)
