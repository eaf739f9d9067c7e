#!/usr/bin/env python3
"""Pending public tips that never left their sender fail after a read outage of its log.

The sender's uplink fails, it stores the tips, and it stops. After its restart, reads of its segment fail
with EIO for 40 s. It is not restarted again. --control omits the read errors.
"""
import collections
import glob
import os
import signal
import time

from harness import list_ids, log, map_in_parallel, require, run_script, wait_until

# The tips must exceed the read cache, which the start fills before the errors begin.
TIP_COUNT = 250


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    network.start_nodes(nodes)
    sender, others = nodes[-1], nodes[:-1]
    map_in_parallel(lambda index: others[1].broadcast(b"earlier %d" % index, channel="other", public="true"), range(15))
    network.partition([sender], others)
    batches = map_in_parallel(lambda _: [sender.store_broadcast(b"item", channel="feed", public="true") for _ in range(5)],
                              range(TIP_COUNT // 5))
    tip_ids = [tip_id for batch in batches for tip_id in batch]
    require(wait_until(lambda: set(tip_ids) <= set(list_ids(sender.read_entries())), 15), "the sender did not log its tips")
    sender.stop()

    segment_paths = glob.glob(os.path.join(sender.inbox_directory, "*.segment"))
    sender.start()
    require(wait_until(sender.get_status, 20, 0.1), "the sender did not start")
    if not is_control:
        sender.start_injection("pread64", "error=EIO", segment_paths)
    network.heal_partition()
    time.sleep(40)
    sender.stop_injection()

    states = {}

    def update_states():
        for tip_id in tip_ids:
            states[tip_id] = sender.get_state(tip_id) or states.get(tip_id)
        log(f"{dict(collections.Counter(states.values()))}; another node has "
            f"{len(set(tip_ids) & set(list_ids(others[2].read_entries())))}; sender: {sender.describe_status()}")
        return "pending" not in states.values()

    wait_until(update_states, 100, 10)
    time.sleep(30)
    delivered_ids = {tip_id for node in others for tip_id in list_ids(node.read_entries())}
    lost_count = sum(state == "failed" and tip_id not in delivered_ids for tip_id, state in states.items())
    return set(states.values()) != {"accepted"} or not set(tip_ids) <= delivered_ids, (
        f"states {dict(collections.Counter(states.values()))}; {len(set(tip_ids) - delivered_ids)} reached no other node, of which "
        f"{lost_count} are failed; the sender's readers get {len(set(tip_ids) & set(list_ids(sender.read_entries())))}")


run_script(run_scenario)
