#!/usr/bin/env python3
"""In the web inbox, a channel gap replaces the notice of a time gap that nobody has dismissed.

A desk is off for longer than its neighbors' retention, and misses a one-shot tip and part 1 of a channel.
With --control, the channel does not continue, so the time gap is the only gap.
"""

import time

import browser
import harness

RETENTION_AGE_S = 30
OUTAGE_S = 60
LATER_TIP_COUNT = 210
TIME_GAP_TEXT = "may not have reached this computer"


def run_check(environment):
    nodes = environment.start_devnet(7, [f"--retention-age={RETENTION_AGE_S}s"])
    sender, reader = nodes[1], nodes[6]
    for node in nodes[:6]:
        node.stop_process()
        node.write_config(node.config, retention_age=f"{RETENTION_AGE_S}s")
        node.start_process()
        node.wait_until_ready()
    tab = browser.Browser(environment).open_inbox(reader.config)

    def list_gap_kinds():
        return [entry["gap"]["kind"] for entry in reader.read_entries() if "gap" in entry]

    reader.stop_process()
    sender.submit_payload(b"one-shot tip during the outage")
    sender.submit_payload(b"part 1", "channel=story&timeout=50s")
    time.sleep(OUTAGE_S)
    reader.start_process()
    reader.wait_until_ready()
    harness.wait_until(lambda: TIME_GAP_TEXT in "".join(tab.list_texts("#gap-notice")), 60, "the notice of the time gap")
    if not environment.is_control:
        sender.submit_payload(b"part 2", "channel=story&timeout=0s")
        harness.wait_until(lambda: "channel" in list_gap_kinds(), 120, "the channel gap")
    for index in range(LATER_TIP_COUNT):
        last_text = f"later tip {index}"
        sender.submit_payload(last_text.encode(), "channel=feed&public=true&timeout=0s")
    harness.wait_until(lambda: last_text in tab.list_texts(".tip-text"), 90, "the newest tip in the page")
    notices = tab.list_texts("#feed .notice")
    return TIME_GAP_TEXT not in "".join(notices), f"the log has the gaps {list_gap_kinds()}, none was dismissed, and the page shows {notices}"


harness.run_script(run_check)
