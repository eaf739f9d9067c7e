#!/usr/bin/env python3
"""P3: a restored machine snapshot has a pending tip whose sequence was taken within a time gap.

Backup 1 has sequence 1. Backup 2 also has an unsent sequence 2. The desk is restored from backup 1, sends
sequences 2 and 3, is off for longer than retention, and is restored from backup 2.
The nonce file is restored in place, as in a disk image.
--control keeps the default retention, so that there is no time gap.
"""
import os
import shutil
import time

from harness import Reader, decode_payload, list_gaps, log, require, run_script, wait_until

CHANNEL = {"channel": "story", "unlimited": "true"}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, **({} if is_control else {"retention_age": "30s"}))
    network.start_nodes(nodes)
    sender, others = nodes[-1], nodes[:-1]
    reader = Reader(nodes[2])
    backups = [os.path.join(network.directory, name) for name in ("backup-1", "backup-2")]

    nonce_path = os.path.join(os.path.dirname(sender.config_path), "node.key.nonce")

    def create_backup(path):
        shutil.copytree(sender.data_directory, path)
        shutil.copyfile(nonce_path, path + ".nonce")

    def restore_backup(path):
        shutil.copyfile(path + ".nonce", nonce_path)
        shutil.rmtree(sender.data_directory)
        shutil.copytree(path, sender.data_directory)
        network.start_nodes([sender])

    sender.broadcast(b"part 1", **CHANNEL)
    sender.stop()
    create_backup(backups[0])
    network.start_nodes([sender])
    network.partition([sender], others)
    unsent_id = sender.store_broadcast(b"part 2, unsent", **CHANNEL)
    sender.stop()
    network.heal_partition()
    create_backup(backups[1])

    restore_backup(backups[0])
    sender.broadcast(b"part 2", **CHANNEL)
    sender.broadcast(b"part 3", last="true", **CHANNEL)
    sender.stop()
    time.sleep(36)
    restore_backup(backups[1])
    wait_until(lambda: sender.get_state(unsent_id) != "pending", 60)
    time.sleep(5)
    tips = [entry for entry in reader.entries if "gap" not in entry]
    log(f"delivered: {[(entry['sequence'], decode_payload(entry), entry.get('last')) for entry in tips]}")
    sequences = [entry["sequence"] for entry in tips]
    require(sequences[:3] == [1, 2, 3], f"the reader got {sequences}")
    return sequences != [1, 2, 3], (f"a reader got the sequences {sequences}; the restored tip is {sender.get_state(unsent_id)}; "
                                    f"its desk has {len(list_gaps(sender.read_entries(), ['time']))} time gaps")


run_script(run_scenario)
