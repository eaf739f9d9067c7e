#!/usr/bin/env python3
"""S3, S11: after a burst has filled a relay's disk, retention must free it, and delivery must resume by itself.

The burst has 2.5 times the log's space, and retention_age is 60 s. With --control, it has 1.4 times that space.
"""
import os
import shutil
import subprocess
import time

from harness import Reader, list_ids, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(9, history="60s")
    relay = nodes[3]
    shutil.rmtree(relay.data_directory)
    os.mkdir(relay.data_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "tmpfs", relay.data_directory], check=True)
    relay.set_config(retention_age="60s")
    network.start_nodes(nodes)
    reader = Reader(relay)
    for _ in range(600 if is_control else 1100):
        nodes[4].store_broadcast(os.urandom(4000), channel="feed", public="true")
        time.sleep(0.06)
    require("storage_failed" in relay.list_warnings(), "the disk is not full")
    time.sleep(90)
    tip_id = nodes[4].broadcast(b"a later tip")
    is_delivered = wait_until(lambda: tip_id in list_ids(reader.entries), 60)
    subprocess.run(["umount", "--lazy", relay.data_directory], check=True)
    return not is_delivered, f"a tip 90 s after the burst is delivered: {is_delivered}; the relay has delivered {len(list_ids(reader.entries))} tips"


run_script(run_scenario)
