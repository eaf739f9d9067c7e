#!/usr/bin/env python3
"""D6, S1: a stored tip fails undelivered in a healthy network, because its failed predecessor is not sent again.

1. Tip 2 of a feed fails undelivered, as in restart_disables_feed_resend. The outbox keeps it for a successor.
2. The sender stores tip 3, the feed's last, and is cut off for longer than its retention.
3. Nothing is faulty from then on.
--control ends the second cut after 3 s.
"""
import time

from harness import Reader, list_gaps, list_ids, require, run_script, store_unsendable_tip, wait_until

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
    network.partition([sender], nodes[:-1])
    tip_id = sender.store_broadcast(b"tip 3", last="true", **CHANNEL)
    time.sleep(3 if is_control else 25)
    network.heal_partition()
    is_delivered = wait_until(lambda: tip_id in list_ids(reader.entries), 70)
    return not is_delivered, (
        f"tip 3 is {sender.get_state(tip_id)}; the outbox has tip 2: {b'tip 2' in sender.read_outbox()}; "
        f"a reader has the sequences {[entry['sequence'] for entry in reader.entries if 'gap' not in entry]} and "
        f"{len(list_gaps(reader.entries))} gaps; sender: {sender.describe_status()}")


run_script(run_scenario)
