#!/usr/bin/env python3
"""A feed's failed tip is resent only after 95 s, if its desk restarts a second after it has stored the next one.

--control omits the restart.
"""
import time

from harness import Reader, list_ids, require, run_script, store_unsendable_tip, wait_until

CHANNEL = {"channel": "feed", "public": "true"}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    sender = nodes[-1]
    sender.set_config(retention_age="20s")
    network.start_nodes(nodes)
    reader = Reader(nodes[2])
    failed_id = store_unsendable_tip(network, sender, **CHANNEL)
    require(wait_until(lambda: sender.get_state(failed_id) == "failed", 60), "tip 2 did not fail")
    require(len(list_ids(reader.entries)) == 1, "tip 2 arrived too early")
    network.heal_partition()
    tip_id = sender.store_broadcast(b"tip 3", **CHANNEL)
    if not is_control:
        time.sleep(1)
        sender.stop()
        sender.set_config(retention_age="1h")
        network.start_nodes([sender])
    start_time = time.monotonic()
    wait_until(lambda: tip_id in list_ids(reader.entries), 120)
    duration = time.monotonic() - start_time
    return duration > 40, f"after {duration:.0f} s, a reader has the sequences {[entry['sequence'] for entry in reader.entries if 'gap' not in entry]}"


run_script(run_scenario)
