#!/usr/bin/env python3
"""D14: a relay that starts with a fast clock, 7 s before its network is up, activates a pending roster early.

It erases the onion key of the roster in force, and answers busy for minutes. With --control, its clock is right.
"""
import os
import time

from clocks import HOUR, start_with_offset
from harness import BASE_GROUP_ID, require, run_nft, run_script, wait_until


def read_log(path):
    with open(path) as log_file:
        return log_file.read()


def run_scenario(network, is_control):
    directory_node = network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    nodes = [network.join_desk(True) for _ in range(9)]
    network.run_command("operator", "set", "onion_key_lifetime_s=60")
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 10 for node in nodes), 60), "the last roster is not in force")
    network.appoint_directories(nodes[4:])
    service.terminate()
    service.wait(60)
    time.sleep(62)  # Every relay draws its next onion key meanwhile.
    relay, others = nodes[0], nodes[1:]
    # Only relay can offer its key, so the next roster lists that one.
    groups = ", ".join(str(BASE_GROUP_ID + node.index) for node in others)
    run_nft(f"table inet offers {{ chain output {{ type filter hook output priority 0;\nmeta skgid {{ {groups} }} tcp dport 7411 drop\n}}\n}}")
    service_log = os.path.join(network.directory, "second-operator.log")
    network.start_process([network.program, "operator", "serve", "--activation-delay", "15m"], service_log,
                          env=network.get_operator_environment(), group=BASE_GROUP_ID + directory_node.index)
    require(wait_until(lambda: "roster published" in read_log(service_log), 90), "no roster was published")
    time.sleep(5)
    relay.stop()
    log_size = len(read_log(relay.log_path))
    network.partition([relay], others + [directory_node])
    start_with_offset(relay, 0 if is_control else HOUR)
    time.sleep(7)
    network.heal_partition()
    is_ready = wait_until(relay.is_ready, 60)
    serial, expected_serial = relay.get_status()["roster_serial"], others[0].get_status()["roster_serial"]
    is_key_erased = "old onion key erased" in read_log(relay.log_path)[log_size:]
    summary = (f"the relay uses roster {serial}, and the others {expected_serial}; onion key erased: {is_key_erased}; "
               f"{relay.describe_status()}; a submission gets {relay.submit(b'tip', 0)[0]}")
    return serial != expected_serial or not is_ready, summary


run_script(run_scenario)
