#!/usr/bin/env python3
"""O2, O14: rotate-signing-key on a host that a standby had replaced publishes its outdated members without recover.

The host has admitted a desk during a partition, so its directory node refuses the standby's shorter roster.
In the control, it has admitted none.
"""

import os
import subprocess

from harness import list_warning_codes, log, require, run_test, wait_until
from partition import SERVICE_GROUP_ID, use_service_group


def test(network, is_control):
    use_service_group(network)
    network.create(4)
    relays, desk = list(network.desks), network.admit_desk("North", "no")
    network.wait_until_settled()
    primary_directory, standby_directory = network.state_directory, os.path.join(network.root, "standby")
    network.run_operator("backup", standby_directory)
    edit_peer_firewall("-A")
    if not is_control:
        late_desk = network.admit_desk("Late", "no")
        require(lambda: network.get_health()["member_count"] == 7, 30, "the partitioned host lists the new desk")
        late_desk.stop()
    network.stop_service()
    edit_peer_firewall("-D")

    network.state_directory = standby_directory
    network.start_service()
    network.run_operator("recover")
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    require(lambda: desk.send_tip("after the revocation")[0] == 403, 10, "the desk is revoked")
    network.stop_service()

    network.state_directory = primary_directory
    network.start_service()
    require(lambda: "roster_unknown" in list_warning_codes(network.get_health()), 30, "the warning roster_unknown")
    log(network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file).stdout)
    result = network.run_operator("recover", check=False)
    log(f"recover exited with {result.returncode}: {result.stdout}{result.stderr}")
    wait_until(desk.is_ready, 40)
    log(f"serial {relays[0].get_serial()}; North is {network.list_desks()['North']['state']}; warnings {list_warning_codes(network.get_health())}")
    require(lambda: relays[0].send_tip("for members only")[0] == 201, 40, "a member sends")
    has_read = bool(wait_until(lambda: "for members only" in desk.list_payloads(), 10))
    status = desk.send_tip("after the new signing key")[0]
    return has_read or status != 403, f"the revoked desk read a new tip: {has_read}; its own tip got {status}"


def edit_peer_firewall(action):
    """Drops the service's traffic apart from that of its join service, status and API."""
    rules = [f"OUTPUT -p tcp {direction} 7411:7413 -j ACCEPT" for direction in ("--sport", "--dport")]
    rules += [f"OUTPUT -m owner --gid-owner {SERVICE_GROUP_ID} -p tcp -j REJECT --reject-with tcp-reset",
              f"OUTPUT -m owner --gid-owner {SERVICE_GROUP_ID} -j DROP"]
    rules += [f"INPUT -p {protocol} --dport 7410 {match} -j DROP" for protocol, match in (("tcp", "--syn"), ("udp", ""))]
    for rule in rules:
        subprocess.run(["iptables", "-w", action, *rule.split()], check=True)


run_test(test)
