#!/usr/bin/env python3
"""Syncs hang at 21 of 40 relays, none of which is a directory or an outbound neighbor of the sender.

The sender's dials to them are refused, so that no link rotation changes that. --control makes syncs hang at only 3.
"""
import subprocess
import time

from harness import map_in_parallel, require, run_script, wait_until


def list_dialed_ports(node):
    lines = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    return {int(line.split()[4].rpartition(":")[2]) for line in lines if f"pid={node.process.pid}," in line}


def run_scenario(network, is_control):
    nodes = network.generate_devnet(40)
    sender, hanging_count = nodes[-1], 3 if is_control else 21
    network.start_nodes(nodes)
    sender.broadcast(b"earlier", channel="earlier", public="true")
    dialed_ports = list_dialed_ports(sender)
    hanging = [node for node in nodes[6:-1] if node.peer_port not in dialed_ports][:hanging_count]
    require(len(hanging) == hanging_count, f"the sender has dialed {len(dialed_ports)} relays")
    network.refuse_connections("rotation", [sender], hanging)
    map_in_parallel(lambda node: node.start_injection("fsync,fdatasync", "delay_enter=600s"), hanging)
    submit_time = time.monotonic()
    tip_id = sender.store_broadcast(b"tip", channel="feed", public="true")
    is_accepted = wait_until(lambda: sender.get_state(tip_id) == "accepted", 30)
    outcome = f"accepted after {time.monotonic() - submit_time:.1f} s" if is_accepted else "not accepted in 30 s"
    return is_accepted != is_control, f"the tip was {outcome} while {hanging_count} of 40 relays could not sync"


run_script(run_scenario)
