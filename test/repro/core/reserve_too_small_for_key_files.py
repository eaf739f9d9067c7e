#!/usr/bin/env python3
"""A log with tips of 8 hours is on a full tmpfs, and retention is due. --control has tips of 4 hours."""
import glob
import os
import shutil
import subprocess

from clocks import HOUR, compute_offset, restart_with_offset, start_with_offset
from harness import list_ids, log, map_in_parallel, require, run_script, wait_until


def fill_disk(path):
    with open(path, "wb", buffering=0) as filler:
        try:
            while True:
                filler.write(bytes(4096))
        except OSError:
            pass


def run_scenario(network, is_control):
    nodes = network.generate_devnet(5, history="30m")
    node = nodes[-1]
    os.makedirs(node.data_directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", node.data_directory], check=True)
    offset = compute_offset(2400)
    for _ in range(4 if is_control else 8):
        offset += HOUR
        restart_with_offset(nodes, offset)
        ids = map_in_parallel(lambda _: nodes[1].broadcast(os.urandom(4096), channel=f"feed-{offset}", public="true"), range(20))
        require(wait_until(lambda: set(ids) <= set(list_ids(node.read_entries())), 30), "the tips were not delivered")

    def count_files(suffix):
        return len(glob.glob(os.path.join(node.inbox_directory, "*" + suffix)))

    node.stop()
    fill_disk(os.path.join(node.data_directory, "filler"))
    segment_count = count_files(".segment")
    log(f"{segment_count} segments, {count_files('.keys')} key files")
    node.set_config(retention_age="30m")
    start_with_offset(node, offset)
    require(wait_until(node.get_status, 30), "the node did not start")
    is_removed = wait_until(lambda: count_files(".segment") < segment_count, 60)
    free_size = shutil.disk_usage(node.data_directory).free
    return not is_removed, (f"{count_files('.segment')} of {segment_count} segments remain; expected 1; "
                            f"{count_files('.keys')} key files; {free_size} bytes free; {node.describe_status()}")


run_script(run_scenario)
