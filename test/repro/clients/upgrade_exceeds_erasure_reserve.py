#!/usr/bin/env python3
"""E5, E7: after an upgrade on a full disk, version 5 of the outbox does not fit its reserve, and nothing is erased.

The desk has run a feed with timeout=0s under the program in PREVIOUS_BINARY_DIRECTORY. With --control, it has run the present program.
"""

import os
import shutil
import subprocess
import time

import harness

FEED_TIP_COUNT = 400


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
    with open(os.path.join(node.data_dir, "filler"), "wb") as filler_file:
        filler_file.write(bytes(shutil.disk_usage(node.data_dir).free))
    node.stop_process()
    environment.program = present_program
    node.start_process()
    harness.wait_until(lambda: node.send_request("GET", "/v1/broadcasts/" + tip_id)[1].get("state") == "accepted", 30, "the receipt")
    time.sleep(10)
    exit_code = environment.run_command("channel", "close", "--config", node.config, "secret-story").returncode
    node.stop_process()
    with open(os.path.join(node.data_dir, "outbox"), "rb") as outbox_file:
        content = outbox_file.read()
    subprocess.run(["umount", "--lazy", node.data_dir], check=True)
    has_tip_id, has_name = bytes.fromhex(tip_id) in content, b"secret-story" in content
    return has_tip_id or has_name, f"channel close exited with {exit_code}; after a clean stop the outbox has the tip's ID: {has_tip_id}, and the channel's name: {has_name}"


harness.run_script(run_check)
