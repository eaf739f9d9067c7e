#!/usr/bin/env python3
"""E5, E7: on a nearly full disk, a feed's refused submissions block the erasure of accepted tips and the closure of channels.

The desk stores one anonymous tip with timeout=0s, and it is accepted. The disk then has 12 KiB free, and a feed submits 4 items
a second, which get storage_failed. --control has the same disk, and the feed stops after its first refusal.
"""

import collections
import os
import shutil
import subprocess
import threading
import time

import harness

FREE_SIZE = 12 << 10
FEED_INTERVAL_S = 0.25
OBSERVATION_DURATION_S = 180


def run_check(environment):
    node = environment.start_devnet()[0]
    node.stop_process()
    shutil.rmtree(node.data_dir)
    os.mkdir(node.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", node.data_dir], check=True)
    node.start_process()
    node.wait_until_ready()
    tip_id = node.submit_payload(b"anonymous tip", "channel=story&timeout=0s")["id"]
    harness.wait_until(lambda: node.get_status()["pending_count"] == 0, 60, "the acceptance")
    with open(os.path.join(node.data_dir, "filler"), "wb") as filler_file:
        filler_file.write(bytes(shutil.disk_usage(node.data_dir).free - FREE_SIZE))
    count_by_status, stop_event = collections.Counter(), threading.Event()

    def run_feed():
        while not stop_event.wait(FEED_INTERVAL_S) and not (environment.is_control and count_by_status[500]):
            count_by_status[node.send_request("POST", "/v1/broadcasts?channel=feed&public=true&timeout=0s", b"item".ljust(1000))[0]] += 1

    feed_thread = threading.Thread(target=run_feed, daemon=True)
    feed_thread.start()
    time.sleep(OBSERVATION_DURATION_S)
    with open(os.path.join(node.data_dir, "outbox"), "rb") as outbox_file:
        has_tip_id = bytes.fromhex(tip_id) in outbox_file.read()
    lookup_status, _ = node.send_request("GET", "/v1/broadcasts/" + tip_id)
    exit_codes = [environment.run_command("channel", "close", "--config", node.config, "story").returncode]
    while exit_codes[-1] and len(exit_codes) < 10:
        exit_codes.append(environment.run_command("channel", "close", "--config", node.config, "story").returncode)
    stop_event.set()
    feed_thread.join()
    subprocess.run(["umount", "--lazy", node.data_dir], check=True)
    return has_tip_id or exit_codes[-1], (
        f"{OBSERVATION_DURATION_S} s after the acceptance, the outbox has the tip's ID: {has_tip_id}, and a lookup gets {lookup_status}; "
        f"channel close exited with {exit_codes}; the feed got {dict(count_by_status)}")


if __name__ == "__main__":
    harness.run_script(run_check)
