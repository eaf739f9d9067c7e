#!/usr/bin/env python3
"""E5, E7: after an upgrade on a full disk, version 5 of the outbox does not fit its reserve, and nothing is erased.

The desk has run a feed with timeout=0s under the program in PREVIOUS_BINARY_DIRECTORY. With --control, it has run the present program.
With --pending, it instead has more pending tips than the outbox's padding has room for.
"""

import os
import shutil
import subprocess
import sys
import time

import harness

FEED_TIP_COUNT = 0 if "--pending" in sys.argv else 400


def fill_disk(node):
    with open(os.path.join(node.data_dir, "filler"), "ab") as filler_file:
        filler_file.write(bytes(shutil.disk_usage(node.data_dir).free))


def run_check(environment):
    present_program = environment.program
    if not environment.is_control:
        environment.program = os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    node = environment.start_devnet()[0]
    node.stop_process()
    shutil.rmtree(node.data_dir)
    os.mkdir(node.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", node.data_dir], check=True)
    node.start_process()
    node.wait_until_ready()
    for index in range(FEED_TIP_COUNT):
        node.submit_payload(b"item %d" % index, "channel=feed&public=true&timeout=0s")
    tip_id = node.submit_payload(b"anonymous tip", "channel=secret-story&timeout=0s")["id"]
    harness.wait_until(lambda: node.get_status()["pending_count"] == 0, 60, "the acceptance")
    pending_payloads = [b"%04d" % index * 1000 for index in range(12 if "--pending" in sys.argv else 0)]
    for payload in pending_payloads:
        node.submit_payload(payload, "timeout=0s")
    fill_disk(node)
    node.stop_process()
    fill_disk(node)
    environment.program = present_program
    node.start_process()
    harness.wait_until(lambda: node.send_request("GET", "/v1/broadcasts/" + tip_id)[1].get("state") == "accepted", 30, "the receipt")
    time.sleep(10)
    exit_code = environment.run_command("channel", "close", "--config", node.config, "secret-story").returncode
    node.stop_process()
    with open(os.path.join(node.data_dir, "outbox"), "rb") as outbox_file:
        content = outbox_file.read()
    subprocess.run(["umount", "--lazy", node.data_dir], check=True)
    if not all(payload in content for payload in pending_payloads):
        return True, "the outbox has lost a pending tip"
    has_tip_id, has_name = bytes.fromhex(tip_id) in content, b"secret-story" in content
    return has_tip_id or has_name, f"channel close exited with {exit_code}; after a clean stop the outbox has the tip's ID: {has_tip_id}, and the channel's name: {has_name}"


harness.run_script(run_check)
