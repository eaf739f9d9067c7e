#!/usr/bin/env python3
"""O2: revoke exits with 0 while the directory node reaches 5 of 11 relays, although the service has warned majority_unproven.

The control has the same partition, and runs revoke once the service warns no_majority.
"""

import os
import subprocess
import time

from harness import list_warning_codes, log, require, run_test, stop_process, wait_until

MINORITY_GROUP, MAJORITY_GROUP = 61000, 61001
OUTAGE_BEFORE_REVOKE_S = 6
REVOCATION_DEADLINE_S = 20
ATTEMPT_COUNT = 5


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
    own_group = os.getgid()
    os.setgid(MINORITY_GROUP)
    network.start_service()
    neighbors = [network.admit_desk(f"neighbor{index}") for index in range(4)]
    os.setgid(MAJORITY_GROUP)
    relays = [network.admit_desk(f"relay{index}") for index in range(6)]
    desks = [network.admit_desk(f"desk{index}", "no") for index in range(ATTEMPT_COUNT)]
    os.setgid(own_group)
    # The majority score outlasts the links in about half of the partitions.
    for desk in desks:
        network.wait_until_settled(neighbors + relays + [desk])
        time.sleep(8)
        edit_partition("-A", neighbors, relays)
        partition_time = time.monotonic()
        time.sleep(OUTAGE_BEFORE_REVOKE_S)
        if is_control:
            require(lambda: has_warning(network, "no_majority"), 60, "the service warns no_majority")
        log(f"the service warns {list_warning_codes(network.get_health())}")
        command = network.start_process(os.path.join(network.root, "revoke.log"),
                                        "operator", "--state-dir", network.state_directory, "revoke", desk.name)
        require(lambda: command.poll() is not None or has_warning(network, "no_majority"), 60, "revoke or the majority ends")
        if wait_until(lambda: command.poll() == 0, 5):
            duration_s = time.monotonic() - partition_time
            time.sleep(REVOCATION_DEADLINE_S)
            health = network.get_health()
            return relays[0].get_serial() < health["published_serial"], (
                f"revoke exited with 0 after {duration_s:.0f} s of the partition; the desk's tip got {desk.send_tip('revoked', 0)[0]}; "
                f"the majority has serial {relays[0].get_serial()}, and the service reports spread={health['spread']} "
                f"for serial {health['published_serial']}")
        stop_process(command)
        edit_partition("-D", neighbors, relays)
    return False, f"revoke reported no success in {ATTEMPT_COUNT} partitions"


run_test(test)
