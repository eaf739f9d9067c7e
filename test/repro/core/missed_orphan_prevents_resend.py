#!/usr/bin/env python3
"""S1, D6: a stored tip is never delivered in a healthy network, because its failed predecessor is never sent again.

Tip 1 fails undelivered. The sender stores tip 2, and is off for the 8 s in which that becomes an orphan at all other nodes.
--control keeps the sender running.
"""
import time

from harness import BASE_GROUP_ID, Reader, list_ids, log, require, run_nft, run_script, start_feed, wait_until

TIMEOUT_SECONDS = 240


def run_scenario(network, is_control):
    nodes = network.generate_devnet(8, retention_age="20s")
    sender, *others = nodes
    network.start_nodes(nodes)
    reader = Reader(others[0])
    start_feed(others[-1])
    network.partition([sender], others)
    first_id = sender.store_broadcast(b"tip 1", channel="story")
    time.sleep(30)
    run_nft("flush ruleset\ntable inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")
    require(wait_until(lambda: sender.get_state(first_id) == "failed", 150), "tip 1 did not fail")
    network.heal_partition()
    time.sleep(10)
    second_id = sender.store_broadcast(b"tip 2", channel="story")
    log("tip 1 has failed, and tip 2 is stored")
    if not is_control:
        time.sleep(2)
        sender.stop()
        time.sleep(8)
        network.start_nodes([sender])
    is_delivered = wait_until(lambda: second_id in list_ids(reader.entries), TIMEOUT_SECONDS)
    log(sender.describe_status())
    return not is_delivered, f"tip 2 is {sender.get_state(second_id)}; is_delivered={is_delivered} within {TIMEOUT_SECONDS} s"


run_script(run_scenario)
