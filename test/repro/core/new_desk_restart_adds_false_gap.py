#!/usr/bin/env python3
"""A new desk joins a network whose retention has removed tips, and is stopped for 5 s, 1 s after it is ready. It gets a second gap, for tips that it has.

--control stops it 20 s after it is ready.
"""
import datetime
import threading
import time

from harness import list_gaps, list_ids, require, run_script


def run_scenario(network, is_control):
    network.start_operator("--activation-delay=5s", "--canary-interval=0", parameters=["history_s=40"], retention_age="40s")
    relays = [network.join_desk(True, retention_age="40s") for _ in range(8)]
    network.start_nodes(relays)
    submission_times = {}

    def send_tips():
        for _ in range(1500):
            code, receipt = relays[0].submit(b"tip", 0, channel="feed", public="true")
            if code in (201, 202):
                submission_times[receipt["id"]] = time.time()
            time.sleep(0.2)

    threading.Thread(target=send_tips, daemon=True).start()
    time.sleep(50)
    desk = network.join_desk(False)
    network.start_nodes([desk])
    time.sleep(20 if is_control else 1)
    first_gaps = list_gaps(desk.read_entries(), ["time"])
    desk.stop()
    require(first_gaps, "the first start gave no gap")
    time.sleep(5)
    network.start_nodes([desk])
    ready_at = time.time()
    time.sleep(15)
    entries = desk.read_entries()
    gap_end = datetime.datetime.fromisoformat(first_gaps[-1]["gap"]["until"]).timestamp()
    later_ids = {tip_id for tip_id, submitted_at in list(submission_times.items()) if gap_end <= submitted_at <= ready_at}
    require(later_ids <= set(list_ids(entries)), "the desk has missed a tip after its first gap")
    gaps = [entry["gap"] for entry in list_gaps(entries, ["time"])[len(first_gaps):]]
    return bool(gaps), f"the desk has all {len(later_ids)} tips since its first gap; its further gaps are {gaps}"


run_script(run_scenario)
