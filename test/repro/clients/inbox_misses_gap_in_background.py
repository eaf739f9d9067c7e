#!/usr/bin/env python3
"""The web inbox shows no notice and no row for a time gap that arrives while its tab is in the background.

With --search, the tab stays in the foreground and shows search results meanwhile.
With --control, it stays in the foreground and shows All tips.
"""

import sys
import time

import browser
import harness

RETENTION_AGE_S = 30
OUTAGE_S = 70
LATER_TIP_COUNT = 60
MISSED_PAYLOAD = b"sent during the outage"


def run_check(environment):
    nodes = environment.start_devnet(7, [f"--retention-age={RETENTION_AGE_S}s"])
    sender, reader = nodes[1], nodes[6]
    for node in nodes[:6]:
        node.stop_process()
        node.write_config(node.config, retention_age=f"{RETENTION_AGE_S}s")
        node.start_process()
        node.wait_until_ready()
    chromium = browser.Browser(environment)
    tab = chromium.open_inbox(reader.config)
    sender.submit_payload(b"before the outage")
    harness.wait_until(lambda: tab.list_texts(".tip-text"), 30, "the first tip in the page")
    is_searching = "--search" in sys.argv and not environment.is_control
    if is_searching:
        tab.insert_text("#search-text", "outage")
        tab.click_element("#search-form button")
    elif not environment.is_control:
        chromium.open_tab("about:blank")
        harness.wait_until(lambda: tab.evaluate_expression("document.hidden"), 10, "the tab to be hidden")

    reader.stop_process()
    sender.submit_payload(MISSED_PAYLOAD)
    time.sleep(OUTAGE_S)
    reader.start_process()
    reader.wait_until_ready()
    harness.wait_until(lambda: any("gap" in entry for entry in reader.read_entries()), 60, "the time gap")
    if reader.count_deliveries(MISSED_PAYLOAD):
        raise harness.SetupError("the reader obtained the tip that retention should have removed")
    for index in range(LATER_TIP_COUNT):
        last_text = f"later tip {index}"
        sender.submit_payload(last_text.encode(), "channel=feed&public=true&timeout=0s")
    harness.wait_until(lambda: reader.count_deliveries(last_text.encode()), 60, "the later tips")

    tab.send_command("Page.bringToFront")
    if is_searching:
        tab.click_element("#back")
    harness.wait_until(lambda: last_text in tab.list_texts(".tip-text"), 30, "the newest tip in the page")
    time.sleep(5)
    notices, rows = tab.list_texts("#gap-notice"), tab.list_texts("#tips .gap")
    return not notices, f"the desk missed a tip while the page was open; notices above the list: {notices}; gap rows: {len(rows)}"


harness.run_script(run_check)
