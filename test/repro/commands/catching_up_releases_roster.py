#!/usr/bin/env python3
"""D1, D5: new relays that start early in a partition get their roster from the minority, which then accepts tips.

A firewall separates the directory node and four relays from six others. In the control, the new
relays start once the service warns no_majority.
"""

import os
import subprocess
import time

from harness import list_warning_codes, log, require, run_test, wait_until

OLD_RELAY_COUNT, NEW_RELAY_COUNT = 6, 9
MINORITY_GROUP, MAJORITY_GROUP = 61000, 61001
ATTEMPT_COUNT = 3
DELIVERY_DEADLINE_S = 30


def edit_partition(action, minority_desks, majority_desks):
    """Starts the partition with the action "-A", and ends it with "-D"."""
    for group, ports in ((MINORITY_GROUP, [desk.port for desk in majority_desks]),
                         (MAJORITY_GROUP, [7410, 7411] + [desk.port for desk in minority_desks])):
        for protocol in ("tcp", "udp"):
            subprocess.run(["iptables", "-w", action, "OUTPUT", "-p", protocol, "-m", "multiport", "--dports",
                            ",".join(map(str, ports)), "-m", "owner", "--gid-owner", str(group), "-j", "DROP"], check=True)


def has_warning(network, *codes):
    return bool(set(codes) & set(list_warning_codes(network.get_health())))


def test(network, is_control):
    network.initialize()
    network.run_operator("set", "fault_bound=0.4")  # The majority score falls more slowly than at the default.
    own_group = os.getgid()
    os.setgid(MINORITY_GROUP)
    network.start_service()
    neighbors = [network.admit_desk(f"neighbor{index}") for index in range(4)]
    os.setgid(MAJORITY_GROUP)
    old_relays = [network.admit_desk(f"old{index}") for index in range(OLD_RELAY_COUNT)]
    os.setgid(own_group)
    network.wait_until_settled()
    new_relays = [network.create_desk(f"new{index}") for index in range(NEW_RELAY_COUNT)]
    for desk in new_relays:
        desk.join(network.invite(desk.name), "--relay", "yes")
    # The majority score does not outlast the links in every partition.
    for remaining_count in reversed(range(ATTEMPT_COUNT)):
        time.sleep(8)
        edit_partition("-A", neighbors, old_relays)
        require(lambda: has_warning(network, "no_majority", *([] if is_control else ["catching_up"])), 60, "the service is not ready")
        if is_control or remaining_count == 0 or has_warning(network, "catching_up"):
            break
        edit_partition("-D", neighbors, old_relays)
        network.wait_until_settled(neighbors + old_relays)
    log(f"the service warns {list_warning_codes(network.get_health())}")
    for desk in new_relays:
        desk.start()
    wait_until(lambda: all(desk.is_ready() for desk in new_relays), 45)
    time.sleep(10)
    status = new_relays[0].send_tip("from the minority", 60)[0]
    time.sleep(DELIVERY_DEADLINE_S if status == 201 else 0)
    missing_names = [desk.name for desk in old_relays if "from the minority" not in desk.list_payloads()]
    return status == 201 and bool(missing_names), (
        f"a new relay has serial {new_relays[0].get_serial()}, and its tip got {status}; {len(missing_names)} old relays, "
        f"which have serial {old_relays[0].get_serial()}, lack the tip")


run_test(test)
