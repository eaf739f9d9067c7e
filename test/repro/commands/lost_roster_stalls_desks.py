#!/usr/bin/env python3
"""The operator's host dies after it has offered a roster and before any desk has downloaded it. All desks then refuse tips.

A firewall widens that moment by dropping the desks' requests to the directory node. The control has no such rule.
"""

import os
import signal
import subprocess
import time

from harness import require, run_test, wait_until

SERVICE_GROUP = "61000"
OBSERVATION_S = 40


def add_output_rule(*arguments):
    subprocess.run(["iptables", "-w", "-A", "OUTPUT", "-p", "tcp", *arguments], check=True)


def test(network, is_control):
    add_output_rule("-m", "owner", "--gid-owner", SERVICE_GROUP, "-j", "CONNMARK", "--set-mark", "1")
    network.initialize()
    own_group = os.getgid()
    os.setgid(int(SERVICE_GROUP))
    network.start_service()
    os.setgid(own_group)
    desks = [network.admit_desk(f"relay{index}") for index in range(6)]
    network.wait_until_settled()
    time.sleep(10)
    previous_roster = network.read_roster()
    if not is_control:
        add_output_rule("-m", "connmark", "--mark", "1", "-m", "owner", "!", "--gid-owner", SERVICE_GROUP,
                        "-m", "length", "--length", "70:", "-j", "DROP")
    network.start_process(network.service_log_file, "operator", "--state-dir", network.state_directory, "set", "max_broadcast_rate=400")
    require(lambda: network.read_roster() != previous_roster, 6, "the service publishes a roster")
    time.sleep(1.5)
    network.stop_service(signal.SIGKILL)
    time.sleep(OBSERVATION_S)
    ready_count, status = sum(desk.is_ready() for desk in desks), desks[0].send_tip("tip", 60)[0]
    is_delivered = wait_until(lambda: all("tip" in desk.list_payloads() for desk in desks), 5)
    return ready_count < len(desks) or not is_delivered, (
        f"{OBSERVATION_S} s after the service died, {ready_count} of {len(desks)} desks were ready, and a tip got {status}; "
        f"the warnings were {desks[0].list_warnings()}")


run_test(test)
