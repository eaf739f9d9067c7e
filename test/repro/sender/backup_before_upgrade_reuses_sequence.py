#!/usr/bin/env python3
"""S5, B3: without a nonce file, a restored outbox of version 2 passes for the latest one, and reuses a sequence.

The whole directory of a desk with a feed is copied just before the upgrade.
Its next tip reaches one reader, which then goes offline.
The desk is restored with its files' times, and without a nonce file. --control takes the copy after the
upgrade. PREVIOUS_BINARY_DIRECTORY in the environment has the programs of 5e65a64.
"""

import glob
import os
import shutil
import signal
import time

from harness import require, run_script, wait_until

FEED = {"channel": "feed", "public": "true"}


def list_sequences(node, tag):
    return [entry["sequence"] for entry in node.list_entries() if entry.get("tag") == tag]


def wait_until_checked(node):
    require(wait_until(lambda: "checking_channels" not in node.list_warnings(), 60), "the channel check exceeds 60 s")


def run_scenario(network, is_control):
    require("PREVIOUS_BINARY_DIRECTORY" in os.environ, "PREVIOUS_BINARY_DIRECTORY is not set")
    new_program, network.program = network.program, os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    network.start()
    sender, reader = network.nodes[3], network.nodes[5]
    others = [node for node in network.nodes if node not in (sender, reader)]
    backup_directory = os.path.join(network.directory, "backup")
    code, first = sender.submit(b"part 1", **FEED)
    require(code == 201, f"part 1 returned {code} {first}")
    time.sleep(45)  # The import reports a gap for a log that the earlier release has not yet recorded as complete.
    for node in network.nodes:
        node.stop()
        node.program = new_program
    if not is_control:
        shutil.copytree(sender.directory, backup_directory)
    nodes, network.program = network.nodes, new_program
    os.remove(os.path.join(network.directory, "network", "devnet.json"))
    network.generate()  # A resumed devnet signs the first epoch.
    network.nodes = nodes
    network.start()
    if is_control:
        sender.stop()
        shutil.copytree(sender.directory, backup_directory)
        sender.start()
        sender.wait_until_ready()
    wait_until_checked(sender)

    for node in others:
        node.process.send_signal(signal.SIGSTOP)
    code, second = sender.submit(b"part 2", timeout="0s", **FEED)
    require(code == 202, f"part 2 returned {code} {second}")
    require(wait_until(lambda: list_sequences(reader, first["tag"]) == [1, 2], 15), "the reader lacks part 2 after 15 s")
    for node in network.nodes:
        node.stop(signal.SIGKILL)

    shutil.rmtree(sender.directory)
    shutil.copytree(backup_directory, sender.directory)
    for path in glob.glob(os.path.join(sender.directory, "*.nonce")):
        os.remove(path)
    for node in others + [sender]:
        node.start()
    sender.wait_until_ready()
    wait_until_checked(sender)
    code, third = sender.submit(b"part 3", timeout="30s", **FEED)
    require(code in (201, 202, 409), f"part 3 returned {code} {third}")
    reader.start()
    reader.wait_until_ready()
    time.sleep(8)
    sequences = list_sequences(reader, first["tag"])
    return third.get("sequence") == 2, (
        f"part 3 got {code} with sequence {third.get('sequence')}; a reader has the sequences {sequences}")


run_script(run_scenario)
