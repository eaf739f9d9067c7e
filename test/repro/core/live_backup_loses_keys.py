#!/usr/bin/env python3
"""A4: after a backup that ran during a removal by retention is restored, a stored cursor gives the removed tips again.

`tar --sort=name` archives data_dir into a pipe that is read slowly. The reader's cursor must give only new tips, or be rejected.
The desk's retention_age is shorter than that of the others. With --control, tar finishes before the removal.
"""
import os
import shutil
import subprocess
import time

from harness import list_ids, log, require, run_script, wait_until

CHANNEL = {"channel": "feed", "public": "true"}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, retention_age="40s")
    sender, desk = nodes[1], nodes[2]
    for node in nodes:
        if node is not desk:
            node.set_config(retention_age="24h")
    network.start_nodes(nodes)
    ids = [sender.broadcast(os.urandom(4096), **CHANNEL) for _ in range(3)]
    require(wait_until(lambda: list_ids(desk.read_entries()) == ids, 30), "the tips were not delivered")
    cursor = desk.read_entries()[-1]["cursor"]
    time.sleep(15)
    archiver = subprocess.Popen(["tar", "--sort=name", "-C", desk.data_directory, "-cf", "-", "-b1", "."], stdout=subprocess.PIPE, bufsize=0, pipesize=4096)
    archive = archiver.stdout.read() if is_control else b""
    require(wait_until(lambda: not list_ids(desk.read_entries()), 60), "retention has not removed the tips")
    time.sleep(1)
    archive += archiver.stdout.read()
    log(f"tar exited with {archiver.wait()}")
    desk.stop()
    shutil.rmtree(desk.data_directory)
    os.mkdir(desk.data_directory)
    subprocess.run(["tar", "-C", desk.data_directory, "-xf", "-"], input=archive, check=True)
    log(f"restored {sorted(os.listdir(desk.inbox_directory))}")
    network.start_nodes([desk])
    new_ids = [sender.broadcast(b"new tip %d" % index, **CHANNEL) for index in range(2)]
    if not is_control and desk.send_request("GET", "/v1/messages?after=" + cursor)[0] == 410:
        is_delivered = wait_until(lambda: list_ids(desk.read_entries())[-2:] == new_ids, 55)
        read_ids = list_ids(desk.read_entries())
        return not is_delivered or len(read_ids) != len(set(read_ids)), f"the stored cursor gets 410; a new reader gets {len(read_ids)} tips"
    wait_until(lambda: new_ids[-1] in list_ids(desk.read_entries(cursor)), 55)
    entries = desk.read_entries(cursor)
    log(subprocess.getoutput(f"grep -E 'WARN|ERROR' {desk.log_path}"))
    return list_ids(entries) != new_ids, (f"after sequences 1 to 3, the stored cursor gives {[entry.get('gap') or entry['sequence'] for entry in entries]}; "
                                          f"expected [4, 5]; {desk.describe_status()}")


run_script(run_scenario)
