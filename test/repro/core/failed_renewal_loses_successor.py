#!/usr/bin/env python3
"""D6, D12: a tip fails at the expiry of its first version, but nodes await its renewed version for another day.

The sender's cells are lost for 26 hours. Part 1 expires meanwhile, and part 2 has 11 hours left on a healthy network.
--control leaves renewable_messages at 0.
"""
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import BASE_GROUP_ID, decode_payload, log, require, run_nft, run_script, wait_until


def drop_cells(sender):
    run_nft("table inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")


def describe_entries(node):
    return [entry.get("gap") or decode_payload(entry).decode() for entry in node.read_entries()]


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    if not is_control and b"renewable_messages" in open(network.program, "rb").read():
        network.run_command("operator", "set", "renewable_messages=1")
    nodes = [network.join_desk(True) for _ in range(9)] + [network.join_desk(False)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 11 for node in nodes), 60), "the last roster is not in force")
    network.appoint_directories(nodes)
    service.terminate()
    service.wait(60)
    sender, offset = nodes[-1], compute_offset(0)

    def advance_clocks(hour_count):
        restart_with_offset(nodes, offset + hour_count * HOUR)
        require(wait_until(lambda: "checking_channels" not in sender.list_warnings(), 60), "the channel stays unchecked")

    drop_cells(sender)
    advance_clocks(0)
    first_id = sender.store_broadcast(b"part 1", channel="story")
    advance_clocks(12)
    second_id = sender.store_broadcast(b"part 2", channel="story")
    advance_clocks(23)
    require([sender.get_state(first_id), sender.get_state(second_id)] == ["pending"] * 2, "the tips are not pending")
    advance_clocks(26)
    wait_until(lambda: sender.get_state(first_id) == "failed", 20)
    network.heal_partition()
    sender.broadcast(b"single tip")
    if not wait_until(lambda: sender.get_state(second_id) != "pending", 60):
        log(f"part 2 is pending 60 s after the recovery; {sender.describe_status()}")
        advance_clocks(36)
        time.sleep(15)
        log(f"part 2 is {sender.get_state(second_id)} 10 hours after the recovery")
        advance_clocks(38)
    state = sender.get_state(second_id)
    return state != "accepted", f"part 2 is {state}; a relay has {describe_entries(nodes[0])}"


run_script(run_scenario)
