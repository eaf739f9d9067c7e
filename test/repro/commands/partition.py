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


def edit_site_firewall(action):
    """Separates the service and the relay at port 8000, which share a group, from the other desks."""
    other_ports = ",".join(str(port) for port in range(8002, 8016, 2))
    rules = ["-p udp -m multiport --sports 7410,8000 -m multiport ! --dports 7410,8000",
             "-p udp -m multiport ! --sports 7410,8000 -m multiport --dports 7410,8000",
             f"-p tcp -m owner --gid-owner {SERVICE_GROUP_ID} -m multiport --dports {other_ports}",
             f"-p tcp -m owner --gid-owner {os.getgid()} -m multiport --dports 7410,7411,8000"]
    if action == "mark":
        rules = [f"-A OUTPUT {rule} -j CONNMARK --set-mark 1" for rule in rules]
    else:
        rules = [f"{action} INPUT -m connmark --mark 1 -j DROP"]
    for rule in rules:
        subprocess.run(["iptables", "-w", *rule.split()], check=True)


def start_at_site(desk):
    group_id = os.getgid()
    os.setgid(SERVICE_GROUP_ID)
    desk.start()
    os.setgid(group_id)
