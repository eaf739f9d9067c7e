#!/usr/bin/env python3
"""O2, O4: while the desks of a list of 50,000 join, a revocation waits behind all joins.

1,000 desks join at a time, as after a mail to all. The control has no load. With --waiting, desks check in 555 times a second, as 50,000
do with the default delay.
"""

import json
import os
import subprocess
import sys
import time

from harness import log, parse_csv, require, run_test, wait_until

CHECK_IN_RATE = 555 if "--waiting" in sys.argv else 5


def start_load(network, invitations, check_in_rate):
    """Returns a function that reads the counts."""
    output_file = network.write_file("load.json", '{"joins": 0, "check_ins": 0, "errors": 0}\n')
    process = subprocess.Popen([os.path.join(network.root, "joinload"), "-joiners=1000", f"-check-ins={check_in_rate}"],
                               stdin=open(network.write_file("invitations", "\n".join(invitations))), stdout=open(output_file, "a"))
    network.processes.append(process)
    return lambda: json.loads(open(output_file).readlines()[-1])


def test(network, is_control):
    subprocess.run(["go", "build", "-o", network.root, "./joinload"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)
    network.create()
    network.stop_service()
    network.activation_delay, network.processor_count = "20s", 4
    network.start_service()
    network.wait_until_settled()
    list_file = network.write_file("desks.csv", "name,email\n" + "".join(f"Desk {index},desk{index}@example.org\n" for index in range(50_000)))
    invitations = [row["invitation"] for row in parse_csv(network.run_operator("invite", "--csv", list_file).stdout).values()]
    read_counts = start_load(network, [] if is_control else invitations, CHECK_IN_RATE)
    started_at = time.monotonic()
    time.sleep(20)
    revoked_at = time.monotonic()
    result = network.run_command("operator", "--state-dir", network.state_directory, "revoke", "relay0", check=False, timeout=400)
    command_s = time.monotonic() - revoked_at
    log(result.stdout + result.stderr)
    is_revoked = wait_until(lambda: "revoked" in network.desks[0].list_warnings(), 45)
    time.sleep(0 if is_control else max(0, started_at + 150 - time.monotonic()))
    counts, load_s = read_counts(), time.monotonic() - started_at
    return result.returncode != 0 or not is_revoked or counts["errors"] > 0, (
        f"revoke exited with {result.returncode} after {command_s:.0f} s; the desk is revoked: {bool(is_revoked)}; "
        f"{counts['joins']} desks joined and checked in within {load_s:.0f} s, {counts['check_ins'] / load_s:.0f} check-ins/s, {counts['errors']} errors")


run_test(test)
