#!/usr/bin/env python3
"""O2: revoke exits with 0 although the directory node is cut off, and the desk keeps sending.

The control has no firewall rule.
"""

import os
import subprocess
import time

from harness import edit_directory_firewall, log, run_test, wait_until

SERVICE_GROUP = 61000
OUTAGE_BEFORE_REVOKE_S = 3


def test(network, is_control):
    network.initialize()
    own_group = os.getgid()
    os.setgid(SERVICE_GROUP)
    network.start_service()
    os.setgid(own_group)
    for index in range(5):
        network.admit_desk(f"relay{index}")
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    if not is_control:
        edit_directory_firewall("-A")
        subprocess.run(["iptables", "-w", "-A", "OUTPUT", "-p", "tcp", "--dport", "8000:8999",
                        "-m", "owner", "--gid-owner", str(SERVICE_GROUP), "-j", "DROP"], check=True)
    cut_at = time.monotonic()
    time.sleep(OUTAGE_BEFORE_REVOKE_S)
    result = network.run_operator("revoke", desk.name, check=False)
    log(f"revoke: {result.stdout}{result.stderr}")
    wait_until(lambda: not network.get_health().get("connected"), 40)
    log(f"after {time.monotonic() - cut_at:.0f} s: {network.get_health()}")
    time.sleep(15)
    status = desk.send_tip("after the revocation", 90)[0]
    return result.returncode == 0 and status != 403, f"revoke exited with {result.returncode}; the desk's tip got {status}"


run_test(test)
