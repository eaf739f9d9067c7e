#!/usr/bin/env python3
"""P2: an honest sender renews a tip for an earlier hour than that of its first version, and nodes deliver both versions.

In each channel, tip 1 fails undelivered, and tip 2 becomes an orphan. The senders' cells are then dropped for 90 minutes, for which a step
of all clocks stands. Tip 3 is sent, and the senders and one reader restart. Each channel then has a duplicate with probability 1/4.
--control restarts only the reader, so that the senders keep their orphans and renew nothing.
"""
import collections
import datetime
import time

from clocks import compute_offset, restart_with_offset, set_clock_offset
from harness import BASE_GROUP_ID, list_ids, log, map_in_parallel, require, run_nft, run_script, start_feed, wait_until, Reader

SENDER_COUNT, CHANNEL_COUNT, STEP_SECONDS = 3, 4, 89 * 60


def drop_cells(senders):
    groups = ", ".join(str(BASE_GROUP_ID + node.index) for node in senders)
    run_nft("flush ruleset\ntable inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {{ {groups} }} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")


def store_tips(senders, sequence):
    return [(sender, sender.store_broadcast(b"tip %d" % sequence, channel=f"story-{index}"))
            for sender in senders for index in range(CHANNEL_COUNT)]


def send_tips(network, senders, reader, sequence):
    """Let the tips with sequence leave. One-shot tips follow them, and take the trees of the resends."""
    network.heal_partition()
    tips = store_tips(senders, sequence)
    id_sets = map_in_parallel(lambda sender: {sender.store_broadcast(b"other") for _ in range(14)}, senders)
    require(wait_until(lambda: all(ids & set(list_ids(reader.entries)) for ids in id_sets), 120), "no one-shot tip was delivered")
    drop_cells(senders)
    time.sleep(5)
    return tips


def step_network_time(nodes, restarted_nodes, offset):
    """Running nodes keep their orphans, and follow their wall clocks only once restarted_nodes have that time."""
    for node in nodes:
        set_clock_offset(node, offset)
    restart_with_offset(restarted_nodes, offset)
    has_stepped = lambda node: datetime.datetime.fromisoformat(node.get_status()["network_time"]).timestamp() > time.time() + offset - 10
    require(wait_until(lambda: all(map(has_stepped, nodes)), 60), "network time did not follow the step")


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    network.run_command("operator", "set", "renewable_messages=1")
    nodes = [network.join_desk(index >= SENDER_COUNT, retention_age="20s") for index in range(14)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 15 for node in nodes), 60), "the last roster is not in force")
    service.terminate()
    service.wait(60)
    senders, others, offset = nodes[:SENDER_COUNT], nodes[SENDER_COUNT:], compute_offset(0)
    restart_with_offset(nodes, offset)
    readers = [Reader(node) for node in nodes]
    start_feed(others[-1])

    network.partition(senders, others)
    first_tips = store_tips(senders, 1)
    time.sleep(30)
    drop_cells(senders)
    require(wait_until(lambda: all(sender.get_state(tip_id) == "failed" for sender, tip_id in first_tips), 150), "tip 1 did not fail")
    log("tip 1 has failed in each channel")
    send_tips(network, senders, readers[-1], 2)
    offset += STEP_SECONDS
    step_network_time(nodes, others[:6], offset)
    network.wait_until_ready(nodes)
    last_tips = send_tips(network, senders, readers[-1], 3)
    log(f"{sum(tip_id in list_ids(readers[-1].entries) for _, tip_id in first_tips)} first tips were delivered before the restart")
    restart_with_offset(others[:1] + ([] if is_control else senders), offset)
    network.heal_partition()
    require(wait_until(lambda: {tip_id for _, tip_id in last_tips} <= set(list_ids(readers[-1].entries)), 700), "tip 3 was not delivered")
    log("tip 3 is delivered in each channel")
    time.sleep(10)
    duplicates = {reader.node.index: [tip_id[:8] for tip_id, count in collections.Counter(list_ids(reader.entries)).items() if count > 1]
                  for reader in readers}
    duplicates = {index: ids for index, ids in duplicates.items() if ids}
    return bool(duplicates), f"IDs that a reader with one cursor got twice, by node: {duplicates}"


run_script(run_scenario)
