#!/usr/bin/env python3
"""O2: a returning primary does not notice the standby's pending roster if that is shorter, and undoes its revocation.

The cut-off primary lists a desk and changes a parameter. The standby revokes a desk. The primary then starts from a
copy of its state directory, which counts like a power failure. In the control, the cut-off primary lists no desk.
"""

import os
import shutil
import subprocess
import time

from harness import list_warning_codes, log, require, run_test, wait_until
from partition import edit_service_firewall, use_service_group


def test(network, is_control):
    use_service_group(network)
    network.create(5)
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    backup_directory, primary_directory = os.path.join(network.root, "backup"), network.state_directory
    network.run_operator("backup", backup_directory)

    lost_desk, serial = network.create_desk("South"), desk.get_serial()
    lost_desk.join(network.invite(lost_desk.name), "--relay", "no")
    for chain in ("INPUT", "OUTPUT"):  # The join service stays reachable.
        subprocess.run(["iptables", "-w", "-I", chain, *"-p tcp -m multiport --ports 7411 -j ACCEPT".split()], check=True)
    edit_service_firewall("-A")
    if is_control:
        network.run_operator("set", "max_broadcast_rate=300")
    else:
        lost_desk.start()
    require(lambda: network.get_health()["published_serial"] == serial + 1, 30, "the primary signs a roster")
    lost_desk.stop()
    network.run_operator("set", "max_broadcast_rate=400")
    require(lambda: network.get_health()["serial_in_force"] == serial + 2, 30, "the primary signs another roster")
    network.stop_service()
    edit_service_firewall("-D")

    network.state_directory = backup_directory
    network.activation_delay = None  # 20 s, or 15 minutes from 1,000 members on
    network.run_operator("revoke", desk.name, check=False)
    network.start_service()
    network.run_operator("recover")
    log(network.run_operator("revoke", desk.name).stdout)
    log(f"the revocation is in roster {network.get_health()['published_serial']}")
    network.stop_service()

    network.state_directory = shutil.copytree(primary_directory, os.path.join(network.root, "moved"))
    network.start_service()
    require(lambda: relays[0].get_serial() > serial, 60, "the standby's roster takes effect")
    time.sleep(30)
    wait_until(desk.is_ready, 30)
    log(network.run_operator("status", check=False).stdout)
    status = desk.send_tip("after the failback", 60)[0]
    return status != 403, (f"the revoked desk's tip got {status}; members have roster {relays[0].get_serial()}, "
                           f"and the operator's warnings are {list_warning_codes(network.get_health())}")


run_test(test)
