#!/usr/bin/env python3
"""E5, E7: on a full disk, the first write after a restart spends the reserve, and later erasures fail.

A tip of an open channel is accepted while no client waits, and then the desk's file system fills up. The desk
restarts, reports the acceptance, is asked to close the channel and stops. --control omits the restart.
"""

import errno
import os
import shutil
import time

from harness import require, run_script, wait_until


def fill_file_system(path):
    with open(path, "ab", buffering=0) as filler:
        try:
            while True:
                filler.write(bytes(4096))
        except OSError as error:
            require(error.errno == errno.ENOSPC, f"writing {path} failed: {error}")


def run_scenario(network, is_control):
    network.generate()
    sender = network.nodes[3]
    shutil.rmtree(sender.data_directory, ignore_errors=True)
    os.mkdir(sender.data_directory, 0o700)
    network.mount_tmpfs(sender.data_directory, "32m")
    network.start()
    code, receipt = sender.submit(b"a tip", channel="secret-story", timeout="0s")
    require(code == 202, f"the submission returned {code} {receipt}")
    require(wait_until(lambda: sender.get_status().get("pending_count") == 0, 90), "the tip is pending after 90 s")
    fill_file_system(os.path.join(sender.data_directory, "filler"))
    if not is_control:
        sender.stop()
        sender.start()
        require(wait_until(sender.get_status, 30), "the desk has no status 30 s after its restart")
    code, answer = sender.get_receipt(receipt["id"])
    require(code == 200 and answer["state"] == "accepted", f"the lookup returned {code} {answer}")
    time.sleep(15)
    closure_code, _ = sender.close_channel("secret-story")
    exit_status = sender.stop()
    stored = sender.read_outbox()
    has_id, has_name = bytes.fromhex(receipt["id"]) in stored, b"secret-story" in stored
    return has_id or has_name, (f"DELETE returned {closure_code}, the stop exited with {exit_status}; "
                                f"in the outbox, has_id is {has_id} and has_name is {has_name}")


run_script(run_scenario)
