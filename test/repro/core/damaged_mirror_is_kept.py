#!/usr/bin/env python3
"""S8, S12, B2: one bit of a key file's mirror flips, the node restarts, and later the key file is lost.

--control leaves the mirror intact, and still deletes the key file.
"""
import collections
import glob
import os
import shutil
import time

from harness import Reader, list_ids, log, require, run_script, send_to_all_channels, wait_until

FIRST_BLOCK_OFFSET = 8192


def read_file(path):
    with open(path, "rb") as opened_file:
        return opened_file.read()


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    receiver, erased = nodes[-1], nodes[-2]
    receiver.set_config(retention_size="1MiB")
    network.start_nodes(nodes)
    reader = Reader(receiver)
    tip_ids = send_to_all_channels(nodes[:4], 130, b"x" * 4000, 50)
    require(wait_until(lambda: tip_ids <= set(list_ids(reader.entries)), 30), "the tips were not delivered")
    # A restart lets pending merges of key files finish before the damage.
    receiver.stop()
    network.start_nodes([receiver])
    time.sleep(5)
    receiver.stop()

    mirror_paths = glob.glob(os.path.join(receiver.inbox_directory, "*.mirror"))
    require(mirror_paths, "the receiver has no mirror")
    mirror_path = max(mirror_paths, key=os.path.getsize)
    key_path, intact_content = mirror_path.removesuffix(".mirror"), read_file(mirror_path)
    if not is_control:
        with open(mirror_path, "r+b") as mirror_file:
            mirror_file.seek(FIRST_BLOCK_OFFSET)
            mirror_file.write(bytes([intact_content[FIRST_BLOCK_OFFSET] ^ 1]))
    network.start_nodes([receiver])
    time.sleep(15)
    receiver.stop()
    require(os.path.exists(key_path), "a merge has replaced the key file")
    log(f"after a restart, the mirror is {'intact' if read_file(mirror_path) == intact_content else 'damaged'}")

    os.remove(key_path)
    network.start_nodes([receiver])
    # A neighbor that catches up announces the old tips again.
    erased.stop()
    shutil.rmtree(erased.inbox_directory)
    network.start_nodes([erased])
    time.sleep(15)
    require(tip_ids <= set(list_ids(erased.read_entries())), "the neighbor did not catch up")
    duplicate_count = sum(count > 1 for count in collections.Counter(list_ids(reader.entries)).values())
    return duplicate_count > 0, f"{duplicate_count} of {len(tip_ids)} tips were delivered twice"


run_script(run_scenario)
