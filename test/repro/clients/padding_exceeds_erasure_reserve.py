#!/usr/bin/env python3
"""E5: on a full disk, the erasure fails if it adds the 129th sealed receipt.

A feed sends 128 broadcasts with idempotency keys (127 with --control). `treecast send` then gets one anonymous
tip accepted, and the disk is filled once. The script looks for that tip's ID in the outbox after 20 s and after a clean stop.
"""

import concurrent.futures
import json
import os
import shutil
import subprocess
import time
import uuid

import harness


def run_check(environment):
    node = environment.start_devnet()[0]
    node.stop_process()
    shutil.rmtree(node.data_dir)
    os.mkdir(node.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", node.data_dir], check=True)
    node.start_process()
    process = environment.processes[-1]
    node.wait_until_ready()

    def submit_feed_item(index):
        return node.submit_payload(b"item %d" % index, "channel=feed&public=true&timeout=50s", {"Idempotency-Key": uuid.uuid4().hex})

    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        receipts = list(executor.map(submit_feed_item, range(127 if environment.is_control else 128)))
    if any(receipt["state"] != "accepted" for receipt in receipts):
        raise harness.SetupError("a feed item was not accepted")
    time.sleep(6)
    result = environment.run_command("send", "--json", "--channel", "story", "--config", node.config, input=b"anonymous tip", check=True)
    tip_id = bytes.fromhex(json.loads(result.stdout)["id"])
    subprocess.run(["dd", "if=/dev/zero", "bs=4096", "of=" + os.path.join(node.data_dir, "filler")], capture_output=True)

    def has_tip_id():
        with open(os.path.join(node.data_dir, "outbox"), "rb") as outbox_file:
            return tip_id in outbox_file.read()

    time.sleep(20)
    is_kept_while_running = has_tip_id()
    closure_status, _ = node.send_request("DELETE", "/v1/channels/story")
    process.terminate()
    exit_code = process.wait(30)
    is_kept_after_stop = has_tip_id()
    subprocess.run(["umount", node.data_dir], check=True)
    return is_kept_while_running or is_kept_after_stop, (
        f"the tip's ID is in the outbox after 20 s: {is_kept_while_running}; after the stop: {is_kept_after_stop}; "
        f"closing its channel got {closure_status}; the node exited with {exit_code}")


if __name__ == "__main__":
    harness.run_script(run_check)
