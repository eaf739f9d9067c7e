#!/usr/bin/env python3
"""O2, O13: `recover --roster` with an outdated copy, on a service that is cut off, silently undoes a later revocation.

The primary loses its link but keeps running, and a standby takes its address. For the failback, the operator copies a
member's rosters. The standby then revokes a desk. The primary recovers from the copy, and gets its link back.
In the control, the primary's service is restarted while it is cut off.
"""

import ctypes
import contextlib
import os
import shutil
import subprocess
import time

from harness import list_warning_codes, log, require, run_test, wait_until

CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def run_ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


@contextlib.contextmanager
def enter_host(host):
    with open("/proc/thread-self/ns/net") as own, open(f"/proc/{host.pid}/ns/net") as other:
        if libc.setns(other.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")
        try:
            yield
        finally:
            libc.setns(own.fileno(), CLONE_NEWNET)


def create_host(network, name):
    """Returns a process that holds a network namespace with the operator's address. The link called name is down."""
    host = subprocess.Popen(["unshare", "--net", "sleep", "1000"])
    network.processes.append(host)
    require(lambda: os.readlink(f"/proc/{host.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the namespace exists")
    run_ip(f"link add {name} type veth peer name eth0 address 02:00:00:00:00:01 netns {host.pid}", f"link set {name} master bridge0")
    with enter_host(host):
        run_ip("link set lo up", "address add 10.9.0.1/24 dev eth0", "link set eth0 up")
    return host


def bind_to_host(network, method):
    def call_on_host(*arguments, **options):
        with enter_host(network.host):
            return method(*arguments, **options)
    return call_on_host


def test(network, is_control):
    run_ip("link add bridge0 address 02:00:00:00:00:02 type bridge", "address add 10.9.0.2/24 dev bridge0", "link set bridge0 up")
    primary, standby = create_host(network, "primary"), create_host(network, "standby")
    for name in ("run_operator", "start_service", "get_health"):
        setattr(network, name, bind_to_host(network, getattr(network, name)))
    run_ip("link set primary up")
    network.host = primary
    network.run_operator("init", "--address", "10.9.0.1")
    network.start_service()
    relays = [network.admit_desk(f"relay{index}") for index in range(5)]
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)

    primary_state = network.host, network.state_directory, network.service
    run_ip("link set primary down", "link set standby up")
    network.host, network.state_directory = standby, backup_directory
    network.start_service()
    network.run_operator("recover")
    network.run_operator("set", "max_broadcast_rate=400")  # any roster
    network.wait_until_settled()
    copy_directory = shutil.copytree(os.path.join(relays[0].directory, "data", "rosters"), os.path.join(network.root, "copy"))
    network.run_operator("set", "max_broadcast_rate=300")
    network.wait_until_settled()
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    require(lambda: desk.send_tip("while revoked")[0] == 403, 30, "the revocation is in force")
    log(f"the revocation is in roster {relays[0].get_serial()}")
    network.stop_service()

    network.host, network.state_directory, network.service = primary_state
    if is_control:
        network.stop_service()
        network.start_service()
    log(network.run_operator("recover", "--roster", copy_directory).stdout)
    time.sleep(2)
    run_ip("link set standby down", "link set primary up")
    wait_until(desk.is_ready, 50)
    status = desk.send_tip("after the failback", 60)[0]
    require(lambda: relays[0].send_tip("for members only", 60)[0] == 201, 90, "a member sends")
    has_read = bool(wait_until(lambda: "for members only" in desk.list_payloads(), 10))
    return status != 403 or has_read, (f"the revoked desk's tip got {status}, and it read a new tip: {has_read}; members have roster "
                                       f"{relays[0].get_serial()}, and the operator's warnings are {list_warning_codes(network.get_health())}")


run_test(test)
