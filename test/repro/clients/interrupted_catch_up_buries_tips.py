#!/usr/bin/env python3
"""A desk is suspended during a catch-up, and the web inbox lists the tips from that outage below older ones.

With --control, the suspension begins after the catch-up has ended.
"""

import base64
import concurrent.futures
import os
import signal
import time

import browser
import harness

NODE_COUNT = 8
OLD_TIPS_PER_FEED = 620
RECENT_TIPS_PER_FEED = 12
OUTAGE_S = 20
# This exceeds the 30 s for which a tip counts as live.
AGE_S = 35


def fill_feeds(senders, channel, tip_count):
    def fill_feed(node):
        for index in range(tip_count):
            timeout = "50s" if index == tip_count - 1 else "0s"
            node.submit_payload(f"{channel} tip {index}".encode(), f"channel={channel}&public=true&timeout={timeout}")

    with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as pool:
        list(pool.map(fill_feed, senders))


def has_recent_tips(desk):
    return len(desk.send_request("GET", "/v1/messages/search?text=recent")[1].get("messages", [])) >= 50


def run_check(environment):
    *senders, desk = environment.start_devnet(NODE_COUNT)
    desk.stop_process()
    fill_feeds(senders, "old", OLD_TIPS_PER_FEED)
    time.sleep(AGE_S)
    fill_feeds(senders, "recent", RECENT_TIPS_PER_FEED)
    desk.start_process()
    harness.wait_until(lambda: has_recent_tips(desk), 60, "the recent tips", 0.01)
    if environment.is_control:
        harness.wait_until(lambda: not desk.get_status()["catching_up"], 60, "the end of the catch-up")
    elif not desk.get_status()["catching_up"]:
        raise harness.SetupError("the catch-up ended before the suspension")
    os.kill(desk.pid, signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    text = "The newest tip."
    senders[1].submit_payload(text.encode())
    time.sleep(AGE_S)
    os.kill(desk.pid, signal.SIGCONT)
    tip_count = len(senders) * (OLD_TIPS_PER_FEED + RECENT_TIPS_PER_FEED) + 1
    harness.wait_until(lambda: len(desk.read_entries()) >= tip_count and not desk.get_status()["catching_up"], 90, "all tips", 1)
    tab = browser.Browser(environment).open_inbox(desk.config)
    texts = harness.wait_until(lambda: tab.list_texts(".tip-text"), 30, "the list")
    row_index = texts.index(text) if text in texts else f"{len(texts)} or more"
    log_index = [base64.b64decode(entry.get("payload", "")) for entry in reversed(desk.read_entries())].index(text.encode())
    return texts[0].startswith("recent"), f"the page has {row_index} rows above the newest tip, first {texts[0]!r}; the log has {log_index} entries after it"


if __name__ == "__main__":
    harness.run_script(run_check)
