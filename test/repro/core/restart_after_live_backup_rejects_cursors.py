#!/usr/bin/env python3
"""A4: the first ordinary restart after the restoration of a live backup rejects every cursor issued since the restoration.

`tar --sort=name` archives data_dir into a pipe that is read slowly, while a feed runs and the desk writes a key file. All settings are defaults.
With --control, the key file is written before tar starts.
"""
import glob
import os
import shutil
import subprocess
import time

from harness import list_gaps, list_ids, map_in_parallel, require, run_script, wait_until

# The desk writes a key file after this many entries.
KEY_FLUSH_COUNT = 22_000
FEED_RATE = 19


def run_scenario(network, is_control):
    nodes = network.generate_devnet(13)
    *senders, desk = nodes
    network.start_nodes(nodes)

    def send_tips(count):
        def send_share(sender):
            start_time = time.monotonic()
            for index in range(count // len(senders)):
                time.sleep(max(start_time + index / FEED_RATE - time.monotonic(), 0))
                sender.store_broadcast(b"item", channel="feed", public="true")
            require(wait_until(lambda: sender.get_status().get("pending_count") == 0, 60), "tips stay pending")

        map_in_parallel(send_share, senders)

    send_tips(KEY_FLUSH_COUNT + (300 if is_control else -300))
    archiver = subprocess.Popen(["tar", "--sort=name", "-C", desk.data_directory, "-cf", "-", "."], stdout=subprocess.PIPE)
    archive = b""
    while b"TCsegmt\n" not in archive:
        archive += archiver.stdout.read(65536)
    send_tips(600)
    require(glob.glob(desk.inbox_directory + "/*.keys"), "no key file was written")
    time.sleep(32)  # The node saves its manifest every 30 s.
    archive += archiver.stdout.read()

    desk.stop()
    shutil.rmtree(desk.data_directory)
    os.mkdir(desk.data_directory)
    subprocess.run(["tar", "-C", desk.data_directory, "-xf", "-"], input=archive, check=True)
    network.start_nodes([desk])
    tip_id = senders[0].broadcast(b"a tip after the restoration")
    require(wait_until(lambda: tip_id in list_ids(desk.read_entries()), 30), "the new tip was not delivered")
    entries = desk.read_entries()
    require(list_gaps(entries, ["unreadable"]), "the backup lacks no record")

    desk.stop()
    network.start_nodes([desk])
    code, body = desk.send_request("GET", "/v1/messages?after=" + entries[-1]["cursor"])
    return code != 200, f"after a clean restart, a cursor that the restored desk issued gets {code} {body.get('error', '')}"


run_script(run_scenario)
