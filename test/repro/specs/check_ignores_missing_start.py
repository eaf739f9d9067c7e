#!/usr/bin/env python3
"""`check` ignores all later records of a host if one of its files is missing.

Host 3 is killed and resumed twice, and the file of its second start is removed. The control removes nothing.
"""

import os
import signal
import time

import harness

SCENARIO = """
peers = 16
peers_per_host = 4
warm_up_s = 8
drain_limit_s = 35
parameters = {trees_per_round = 2, fanout = [2, 1]}
phase = [{duration_s = 30, rate = 4, payload_size = 64}]
"""
OUTAGE_S = 3


def test(workspace, is_control):
    scenario_file = workspace.write_file("hosts.toml", SCENARIO)
    start_host, origin = workspace.plan_hosts(scenario_file, 4, 8)
    hosts, faults = [start_host(index) for index in range(4)], ""
    for at_s in (3, 12):
        time.sleep(max(0, origin + at_s - time.time()))
        harness.stop_process(hosts[3], signal.SIGKILL)
        time.sleep(OUTAGE_S)
        hosts[3] = start_host(3)
        faults += f'[[fault]]\nkind = "power_loss"\nhosts = [3]\nat_s = {at_s}\nduration_s = {OUTAGE_S}\n'
    if any(host.wait(150) for host in hosts):
        raise harness.SetupError(workspace.read_file("host3.log"))
    arguments = ["check", scenario_file, "records", "--faults", workspace.write_file("faults.toml", faults)]
    complete = workspace.run_lab(*arguments)
    if complete.returncode != 0:
        raise harness.SetupError(complete.stdout + complete.stderr)
    if not is_control:
        os.remove(workspace.get_path("records", "host-0003-start-0001.jsonl.gz"))
    result = workspace.run_lab(*arguments)
    if result.returncode == 2:
        return is_control, "check refused the records: " + result.stderr
    return result.report["deliveries"] != complete.report["deliveries"], (
        f"check exited with {result.returncode}, and read {result.report['deliveries']} of {complete.report['deliveries']} "
        f"deliveries; violations: {result.report['violations']}")


harness.run_test(test)
