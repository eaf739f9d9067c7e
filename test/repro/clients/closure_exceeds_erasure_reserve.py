#!/usr/bin/env python3
"""E7: on a disk that another program keeps full, a feed with many pending tips cannot be closed, because each record grows by a byte.

The desk restarts once on that disk. With --control, the feed has 100 pending tips instead of 256.
"""

import os
import shutil
import subprocess
import threading
import time

import harness


def fill_disk(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while True:
        try:
            os.write(descriptor, bytes(4096))
        except OSError:
            time.sleep(0.00002)


def run_check(environment):
    directory_node, node, *_ = environment.start_devnet(7)
    node.stop_process()
    shutil.rmtree(node.data_dir)
    os.mkdir(node.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", node.data_dir], check=True)
    node.start_process()
    node.wait_until_ready()
    directory_node.stop_process()  # Without a quorum of directories, the tips stay pending.
    while node.get_status()["pending_count"] < (100 if environment.is_control else 256):
        node.submit_payload(b"item".ljust(500), "channel=wire-feed&public=true&timeout=0s")
    threading.Thread(target=fill_disk, args=(os.path.join(node.data_dir, "filler"),), daemon=True).start()
    outbox_path = os.path.join(node.data_dir, "outbox")
    harness.wait_until(lambda: shutil.disk_usage(node.data_dir).free == 0, 10, "the full disk", 0.01)
    node.stop_process()
    node.start_process()
    harness.wait_until(node.get_status, 30, "the API")
    time.sleep(5)
    pending_count, sizes = node.get_status()["pending_count"], [os.path.getsize(outbox_path + suffix) for suffix in ("", ".reserve")]
    results = [environment.run_command("channel", "close", "--config", node.config, "wire-feed") for _ in range(2)]
    node.stop_process()
    with open(outbox_path, "rb") as outbox_file:
        has_name = b"wire-feed" in outbox_file.read()
    subprocess.run(["umount", "--lazy", node.data_dir], check=True)
    return has_name, (f"with {pending_count} pending tips and {sizes} bytes in the outbox and its reserve, channel close exited with "
                      f"{[result.returncode for result in results]} {results[0].stderr}; the outbox has the channel's name: {has_name}")


harness.run_script(run_check)
