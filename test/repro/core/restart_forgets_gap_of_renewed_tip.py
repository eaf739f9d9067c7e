#!/usr/bin/env python3
"""D12: a delivered tip whose evidence retention has removed is retried until its expiry, if its desk restarts after the renewal.

The sender receives nothing while its cells still leave, so it takes the tip to be unsent. --control omits the second restart.
"""
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import BASE_GROUP_ID, list_gaps, list_ids, log, require, run_nft, run_script, wait_until


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s", parameters=["history_s=3600"])
    service = network.processes[-1]
    if b"renewable_messages" in open(network.program, "rb").read():
        network.run_command("operator", "set", "renewable_messages=1")
    nodes = [network.join_desk(index < 9, retention_age="1h") for index in range(10)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 11 for node in nodes), 60), "the last roster is not in force")
    network.appoint_directories(nodes[4:])
    service.terminate()
    service.wait(60)
    relays, sender, offset = nodes[:-1], nodes[-1], compute_offset(0)
    restart_with_offset(nodes, offset)
    time.sleep(3)
    run_nft("table inet downlink { chain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} meta l4proto udp ct mark set 1 meta mark set 7\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} tcp dport {{ {', '.join(str(node.peer_port) for node in relays)} }} ct mark set 1\n}}\n"
            "chain input { type filter hook input priority 0; ct mark 1 meta mark != 7 drop; }\n}")
    tip_id = sender.store_broadcast(b"single tip")
    require(wait_until(lambda: tip_id in list_ids(relays[0].read_entries()), 20), "the tip was not delivered")
    require(wait_until(lambda: not sender.get_status()["ready"], 20), "the sender stays ready")
    time.sleep(2)
    sender.stop()
    network.heal_partition()
    restart_with_offset(relays, offset + 8 * HOUR)
    require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in relays), 170), "retention did not remove the tip")
    restart_with_offset([sender], offset + 8 * HOUR)
    time.sleep(2)
    require(wait_until(lambda: list_gaps(sender.read_entries()), 10), "the sender has no gap")
    log(f"the sender has returned, and its tip is {sender.get_state(tip_id)}")
    if not is_control:
        restart_with_offset([sender], offset + 8 * HOUR)
    is_final = wait_until(lambda: sender.get_state(tip_id) != "pending", 90)
    return not is_final, f"the tip is {sender.get_state(tip_id)}; relays delivered it again {sum(len(list_ids(node.read_entries())) for node in relays)} times"


run_script(run_scenario)
