#!/usr/bin/env python3
"""A desk that gets a roster's certificate from its neighbors, but never the entries, stays stale although the service runs.

A firewall stands for neighbors that withhold them: each of the desk's links carries only its first bytes. The control has none.
"""

import os
import subprocess

from harness import require, run_test, wait_until

DESK_GROUP = 61000


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    desk.stop()
    network.add_offline_members(200)
    network.wait_until_settled(relays)
    if not is_control:
        for rule in (f"OUTPUT -p tcp ! --dport 7411 --syn -m owner --gid-owner {DESK_GROUP} -j CONNMARK --set-mark 1",
                     "INPUT -m connmark --mark 1 -m connbytes --connbytes 12000 --connbytes-dir reply --connbytes-mode bytes -j DROP"):
            subprocess.run(["iptables", "-w", "-A", *rule.split()], check=True)
    os.setgid(DESK_GROUP)
    desk.start()
    if not is_control:
        require(lambda: wait_until(lambda: "roster_stale" in desk.list_warnings(), 20, 0.01), 0, "the desk has only the certificate")
    serial = relays[0].get_serial()
    has_roster = bool(wait_until(lambda: desk.get_serial() == serial, 60))
    return not has_roster, f"the desk has roster {desk.get_serial()} of {serial}, and warns {desk.list_warnings()}"


run_test(test)
