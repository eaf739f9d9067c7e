#!/usr/bin/env python3
"""P3: a desk restored from a backup that ran during a removal by retention delivers a channel out of order.

`tar --sort=name` archives data_dir into a pipe that is read slowly. Retention removes sequences 1 to 3 meanwhile, and keeps 4.
The desk's retention_age is shorter than that of the others. With --control, tar finishes before the removal.
"""
import os
import shutil
import subprocess
import time

from harness import list_ids, log, require, run_script, wait_until

CHANNEL = {"channel": "feed", "public": "true"}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, retention_age="90s")
    sender, desk = nodes[1], nodes[2]
    for node in nodes:
        if node is not desk:
            node.set_config(retention_age="24h")
    network.start_nodes(nodes)
    ids = [sender.broadcast(os.urandom(4096), **CHANNEL) for _ in range(3)]
    require(wait_until(lambda: list_ids(desk.read_entries()) == ids, 30), "the tips were not delivered")
    time.sleep(65)
    retained_id = sender.broadcast(b"a retained tip", **CHANNEL)
    require(wait_until(lambda: retained_id in list_ids(desk.read_entries()), 5), "sequence 4 was not delivered")
    archiver = subprocess.Popen(["tar", "--sort=name", "-C", desk.data_directory, "-cf", "-", "-b1", "."], stdout=subprocess.PIPE, bufsize=0, pipesize=4096)
    archive = archiver.stdout.read() if is_control else b""
    require(wait_until(lambda: list_ids(desk.read_entries()) == [retained_id], 60), "retention has not removed the tips")
    time.sleep(1)
    archive += archiver.stdout.read()
    log(f"tar exited with {archiver.wait()}")
    desk.stop()
    shutil.rmtree(desk.data_directory)
    os.mkdir(desk.data_directory)
    subprocess.run(["tar", "-C", desk.data_directory, "-xf", "-"], input=archive, check=True)
    log(f"restored {sorted(os.listdir(desk.inbox_directory))}")
    network.start_nodes([desk])
    wait_until(lambda: ids[-1] in list_ids(desk.read_entries())[1:], 25)
    sequences = [entry["sequence"] for entry in desk.read_entries() if "gap" not in entry]
    return sequences != sorted(sequences), f"a new reader of the restored desk gets the sequences {sequences}"


run_script(run_scenario)
