#!/usr/bin/env python3
"""A relay that has delivered the renewed version of a tip records a gap when its neighbors announce the expired first one.

Snapshots of the desks give them different versions. With --control, neither version has expired.
"""
import shutil
import signal
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import list_gaps, list_ids, require, run_script, stop_nodes, wait_until


def copy_directories(nodes, source_suffix, target_suffix):
    for node in nodes:
        shutil.rmtree(node.directory + target_suffix + "/data", ignore_errors=True)
        shutil.copytree(node.directory + source_suffix, node.directory + target_suffix, dirs_exist_ok=True)


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    network.run_command("operator", "set", "renewable_messages=1")
    sender, reader, *others = nodes = [network.join_desk(True, retention_age="100h") for _ in range(10)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 11 for node in nodes), 60), "the last roster is not in force")
    network.appoint_directories(others[4:])
    service.terminate()
    service.wait(60)

    offset = compute_offset(0)
    restart_with_offset(nodes, offset)
    network.partition([sender], nodes[1:])
    tip_id = sender.store_broadcast(b"tip")
    stop_nodes(nodes, signal.SIGKILL)
    network.heal_partition()

    def deliver_tip(hour_count):
        restart_with_offset(nodes, offset + hour_count * HOUR)
        require(wait_until(lambda: all(tip_id in list_ids(node.read_entries()) for node in nodes), 90), "the tip was not delivered")
        time.sleep(5)
        stop_nodes(nodes)

    copy_directories(nodes, "", ".pending")
    deliver_tip(0)
    copy_directories(others, "", ".first")
    copy_directories(nodes, ".pending", "")
    deliver_tip(8)
    copy_directories(others, ".first", "")
    restart_with_offset(nodes, offset + (20 if is_control else 27) * HOUR)
    time.sleep(15)
    gaps = [entry["gap"] for entry in list_gaps(reader.read_entries())]
    return bool(gaps), f"the relay with the renewed version of the only tip has the gaps {gaps}"


run_script(run_scenario)
