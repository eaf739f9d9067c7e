#!/usr/bin/env python3
"""P1, D1, D5, D7: a firewall drops TCP between 20 and 40 of 60 relays for 50 s while UDP passes.

Each minority relay submits public broadcasts during the first second after the cut.
retention_age = "30s" stands for a partition that outlasts retention. --control cuts UDP too.
"""
import time

from harness import BASE_GROUP_ID, Reader, list_gaps, list_ids, log, map_in_parallel, require, run_nft, run_script

NODE_COUNT, MINORITY_COUNT, PARTITION_SECONDS = 60, 20, 50


def mark_connections(side_a, side_b):
    rules = []
    for sources, targets in ((side_a, side_b), (side_b, side_a)):
        groups = ", ".join(str(BASE_GROUP_ID + node.index) for node in sources)
        ports = ", ".join(str(node.peer_port) for node in targets)
        rules.append(f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} ct mark set 1")
    run_nft("table inet partition {\nchain output { type filter hook output priority 0;\n" + "\n".join(rules) +
            "\n}\nchain input { type filter hook input priority 0; }\n}")


def submit_tips(node):
    tip_ids = []
    for index in range(5):
        code, receipt = node.submit(b"after the cut", 0, channel=f"feed-{index}", public="true")
        if code in (201, 202):
            tip_ids.append(receipt["id"])
        time.sleep(0.2)
    return tip_ids


def run_scenario(network, is_control):
    nodes = network.generate_devnet(NODE_COUNT, retention_age="30s")
    majority, minority = nodes[:-MINORITY_COUNT], nodes[-MINORITY_COUNT:]
    mark_connections(majority, minority)
    network.start_nodes(nodes)
    readers = [Reader(node, 1) for node in majority]
    nodes[1].broadcast(b"before the partition")
    time.sleep(10)

    rules = ["meta l4proto tcp ct mark 1 drop"]
    if is_control:
        ports = [", ".join(str(node.peer_port) for node in side) for side in (majority, minority)]
        rules += [f"udp sport {{ {sources} }} udp dport {{ {targets} }} drop" for sources, targets in (ports, ports[::-1])]
    run_nft("\n".join("add rule inet partition input " + rule for rule in rules))
    cut_time = time.monotonic()
    stored_ids = map_in_parallel(submit_tips, minority)
    time.sleep(15)
    accepted_ids = {tip_id for node, tip_ids in zip(minority, stored_ids) for tip_id in tip_ids
                    if node.send_request("GET", "/v1/broadcasts/" + tip_id)[1]["state"] == "accepted"}
    log(f"the minority has accepted {len(accepted_ids)} of {sum(map(len, stored_ids))} stored tips, "
        f"at {sum(bool(accepted_ids & set(tip_ids)) for tip_ids in stored_ids)} relays")

    def list_lacking_readers():
        return [reader for reader in readers if accepted_ids - set(list_ids(reader.entries))]

    time.sleep(cut_time + PARTITION_SECONDS - time.monotonic())
    late_count = len(list_lacking_readers())
    network.heal_partition()
    network.wait_until_ready(nodes)
    later_id = minority[0].broadcast(b"after the partition")
    time.sleep(25)
    require(all(later_id in list_ids(reader.entries) for reader in readers), "a tip after the heal did not reach all readers")
    silent_count = sum(not list_gaps(reader.entries) for reader in list_lacking_readers())
    return late_count > 0, (f"the minority accepted {len(accepted_ids)} tips that were submitted after the cut; {late_count} of "
                            f"{len(majority)} majority relays lacked them after 30 s, and {silent_count} lack them without a gap after the heal")


run_script(run_scenario)
