#!/usr/bin/env python3
"""O2: revoke exits with 0 while the directory node and one relay are cut off from the other five relays.

A roster that spread before the partition is pending. The control has no firewall rule.
"""

import os
import subprocess
import time

from harness import list_warning_codes, log, require, run_test

MINORITY_GROUP, MAJORITY_GROUP = 61000, 61001
OUTAGE_BEFORE_REVOKE_S = 15
ACTIVATION_DELAY_S = 25


def drop_traffic(group, ports):
    for protocol in ("tcp", "udp"):
        subprocess.run(["iptables", "-w", "-A", "OUTPUT", "-p", protocol, "-m", "multiport", "--dports", ",".join(map(str, ports)),
                        "-m", "owner", "--gid-owner", str(group), "-j", "DROP"], check=True)


def test(network, is_control):
    network.initialize()
    own_group = os.getgid()
    os.setgid(MINORITY_GROUP)
    network.start_service()
    neighbor = network.admit_desk("neighbor")
    os.setgid(MAJORITY_GROUP)
    relays = [network.admit_desk(f"relay{index}") for index in range(5)]
    desk = network.admit_desk("North", "no")
    os.setgid(own_group)
    network.wait_until_settled()
    network.stop_service()
    network.activation_delay = f"{ACTIVATION_DELAY_S}s"
    os.setgid(MINORITY_GROUP)
    network.start_service()
    os.setgid(own_group)
    network.wait_until_settled()
    network.run_operator("set", "max_broadcast_rate=400")
    require(lambda: network.read_roster()["serial"] > desk.get_serial(), 30, "a roster is pending")
    time.sleep(2)
    if not is_control:
        drop_traffic(MINORITY_GROUP, [relay.port for relay in relays])
        drop_traffic(MAJORITY_GROUP, [7410, neighbor.port])
    time.sleep(OUTAGE_BEFORE_REVOKE_S)
    log(f"the service warns {list_warning_codes(network.get_health())}")
    result = network.run_operator("revoke", desk.name, check=False)
    log(f"revoke: {result.stdout}{result.stderr}")
    time.sleep(2 * ACTIVATION_DELAY_S + 5)
    status = desk.send_tip("after the revocation", 90)[0]
    return result.returncode == 0 and status != 403, f"revoke exited with {result.returncode}; the desk's tip got {status}"


run_test(test)
