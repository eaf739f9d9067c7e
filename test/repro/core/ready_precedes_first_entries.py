#!/usr/bin/env python3
"""A new desk whose every fdatasync takes 3 s reports `ready` while its readers get none of the history. --control has no delay."""
import time

from harness import list_ids, require, run_script, wait_until


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    relays = [network.join_desk(True) for _ in range(5)]
    network.start_nodes(relays)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 6 for node in relays), 60), "the last roster is not in force")
    tip_id = relays[0].broadcast(b"tip")
    desk = network.join_desk(False)
    desk.start([] if is_control else ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=3s"])
    require(wait_until(desk.is_ready, 120, 0.05), "the desk was not ready within 120 s")
    has_tip = tip_id in list_ids(desk.read_entries())
    return not has_tip, f"at the first `ready`, the log has the earlier tip: {has_tip}"


run_script(run_scenario)
