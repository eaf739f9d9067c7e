"""Cuts off the operator's whole host. harness.edit_directory_firewall leaves its outbound TCP links open."""

import os
import subprocess

SERVICE_GROUP_ID = 64242


def use_service_group(network):
    """Makes network start its service in a group of its own, by which the firewall matches its sockets."""
    start_service = network.start_service

    def start_service_in_group():
        group_id = os.getgid()
        os.setgid(SERVICE_GROUP_ID)
        try:
            start_service()
        finally:
            os.setgid(group_id)

    network.start_service = start_service_in_group


def edit_service_firewall(action):
    """Cuts the service off with the action "-A", and reconnects it with "-D". Its status and API stay reachable."""
    rules = [f"OUTPUT -p tcp {direction} 7412:7413 -j ACCEPT" for direction in ("--sport", "--dport")]
    rules += [f"OUTPUT -m owner --gid-owner {SERVICE_GROUP_ID} -j DROP"]
    rules += [f"INPUT -p {protocol} --dport 7410:7411 -j DROP" for protocol in ("tcp", "udp")]
    for rule in rules:
        subprocess.run(["iptables", "-w", action, *rule.split()], check=True)
