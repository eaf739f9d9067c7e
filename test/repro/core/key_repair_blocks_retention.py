#!/usr/bin/env python3
"""A log with a zeroed key file is on a full tmpfs, and retention is due. With --control, the key file is intact."""
import glob
import os
import subprocess
import time

from harness import map_in_parallel, require, run_script, wait_until

MIN_KEY_FILE_SIZE = 320 << 10


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, history="10s")
    node = nodes[-1]
    os.makedirs(node.data_directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", node.data_directory], check=True)
    node.set_config(retention_age="10s")
    network.start_nodes(nodes)

    def list_files(suffix):
        return glob.glob(os.path.join(node.inbox_directory, "*" + suffix))

    def has_large_key_file():
        return wait_until(lambda: any(os.path.getsize(path) >= MIN_KEY_FILE_SIZE for path in list_files(".keys")), 0)

    deadline = time.monotonic() + 200

    def send_tips(sender):
        while time.monotonic() < deadline:
            if sender.submit(b"item", 0, channel="feed", public="true")[0] not in (201, 202):
                if has_large_key_file():
                    return
                time.sleep(0.2)

    map_in_parallel(send_tips, nodes[:4])
    node.stop()
    require(has_large_key_file(), "no key file was large enough after 200 s")
    if not is_control:
        path = max(list_files(".keys"), key=os.path.getsize)
        with open(path, "r+b") as key_file:
            key_file.write(bytes(os.path.getsize(path)))
    subprocess.run(["cp", "--sparse=never", "/dev/zero", os.path.join(node.data_directory, "filler")], stderr=subprocess.DEVNULL)
    old_segments = set(list_files(".segment"))
    require(old_segments, "the log has no segment")
    node.start()
    require(wait_until(node.get_status, 30), "the node did not start")
    is_removed = wait_until(lambda: not old_segments & set(list_files(".segment")), 60)
    return not is_removed, f"{len(old_segments & set(list_files('.segment')))} of {len(old_segments)} old segments remain; {node.describe_status()}"


run_script(run_scenario)
