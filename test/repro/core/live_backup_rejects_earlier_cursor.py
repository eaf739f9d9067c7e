#!/usr/bin/env python3
"""A4, S4: a restored live backup rejects a cursor from before the backup, although it has every entry from that cursor on.

tar copies the manifest first and the oldest segment last, as it does in the directory order of some file systems.
Retention removes that segment meanwhile. With --control, tar finishes before the removal.
"""
import glob
import os
import shutil
import subprocess
import time

from harness import list_ids, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, retention_age="60s")
    sender, desk = nodes[1], nodes[2]
    network.start_nodes(nodes)
    old_id = sender.broadcast(b"an old tip")
    time.sleep(35)
    ids = [sender.broadcast(os.urandom(4096), channel="feed", public="true") for _ in range(3)]
    require(wait_until(lambda: list_ids(desk.read_entries()) == [old_id, *ids], 10), "the tips were not delivered")
    cursor = desk.read_entries()[-2]["cursor"]
    names = sorted(glob.glob("**", root_dir=desk.data_directory, recursive=True), reverse=True)
    archiver = subprocess.Popen(["tar", "--no-recursion", "--ignore-failed-read", "-b1", "-C", desk.data_directory, "-cf", "-", *names],
                                stdout=subprocess.PIPE, bufsize=0, pipesize=4096)
    archive = archiver.stdout.read() if is_control else b""
    while b"TCmanif\n" not in archive:
        archive += archiver.stdout.read(512)
    require(wait_until(lambda: old_id not in list_ids(desk.read_entries()), 60), "retention has not removed the old tip")
    time.sleep(1)
    archive += archiver.stdout.read()
    desk.stop()
    shutil.rmtree(desk.data_directory)
    os.mkdir(desk.data_directory)
    subprocess.run(["tar", "-C", desk.data_directory, "-xf", "-"], input=archive, check=True)
    network.start_nodes([desk])
    require(list_ids(desk.read_entries())[-3:] == ids, "the restored log lacks a retained tip")
    code, body = desk.send_request("GET", "/v1/messages?after=" + cursor)
    return code != 200, f"the restored log has all 3 retained tips, and the cursor of the second gets {code} {body.get('error', '')}"


run_script(run_scenario)
