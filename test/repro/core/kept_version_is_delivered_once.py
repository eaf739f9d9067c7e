#!/usr/bin/env python3
"""P2, P3: one relay keeps the first versions of two tips, and returns after the others have delivered the renewed ones.

A snapshot of all other desks, from the moment at which the tips were pending, leaves that relay as the only holder.
--control has no outage, so nothing is renewed.
"""
import os
import shutil
import signal
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import list_gaps, list_ids, require, run_script, stop_nodes, wait_until


def read_segments(node):
    names = [name for name in sorted(os.listdir(node.inbox_directory)) if name.endswith(".segment")]
    return b"".join(open(os.path.join(node.inbox_directory, name), "rb").read() for name in names)


def read_first_header(node):
    data = read_segments(node)
    return data[data.index(b"part 1") - 57:data.index(b"part 1")]


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    network.run_command("operator", "set", "renewable_messages=1")
    nodes = [network.join_desk(True) for _ in range(10)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 11 for node in nodes), 60), "the last roster is not in force")
    network.appoint_directories(nodes[4:])
    service.terminate()
    service.wait(60)
    keeper, sender, others = nodes[0], nodes[1], nodes[1:]

    offset = compute_offset(0)
    restart_with_offset(nodes, offset)
    network.partition([sender], [node for node in nodes if node is not sender])
    tip_ids = [sender.store_broadcast(f"part {number}".encode(), channel="story") for number in (1, 2)]
    stop_nodes(nodes, signal.SIGKILL)
    network.heal_partition()
    for node in others:
        shutil.copytree(node.directory, node.directory + ".snapshot")
    restart_with_offset(nodes, offset)
    require(wait_until(lambda: list_ids(keeper.read_entries()) == tip_ids, 90), "the first versions were not delivered")
    stop_nodes(nodes)
    for node in others:
        shutil.rmtree(node.data_directory)
        shutil.copytree(node.directory + ".snapshot", node.directory, dirs_exist_ok=True)

    offset += 0 if is_control else 8 * HOUR
    restart_with_offset(others, offset)
    wait_until(lambda: sender.get_state(tip_ids[1]) != "pending", 90)
    states = [sender.get_state(tip_id) for tip_id in tip_ids]
    restart_with_offset([keeper], offset)
    tip_ids.append(sender.broadcast(b"part 3", channel="story"))
    time.sleep(20)
    is_renewed = read_first_header(keeper) != read_first_header(nodes[2])
    wrong = [node.index for node in nodes if list_ids(node.read_entries()) != tip_ids or list_gaps(node.read_entries())]
    return bool(wrong) or states != ["accepted"] * 2 or is_renewed == is_control, (
        f"the tips are {states}; is_renewed={is_renewed}; desks without exactly the three tips in order: {wrong}")


run_script(run_scenario)
