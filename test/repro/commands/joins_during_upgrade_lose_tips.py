#!/usr/bin/env python3
"""Relays that join between the operator's upgrade and the desks' form a second network, and accepted tips are lost.

TREECAST_SOURCE names a Git checkout, from which the first release is built.
The control upgrades the desks before the new relays join.
"""

import os
import subprocess
import time

from harness import SetupError, log, run_test, wait_until

FIRST_RELEASE = "af2084a"
NEW_RELAY_COUNT = 9
DELIVERY_DEADLINE_S = 30
RECOVERY_TIMEOUT_S = 120


def build_first_release(output_directory):
    os.mkdir(output_directory)
    archive = subprocess.check_output(["git", "-C", os.environ["TREECAST_SOURCE"], "archive", FIRST_RELEASE])
    subprocess.run(["tar", "-x", "-C", output_directory], input=archive, check=True)
    subprocess.run(["go", "build", "-trimpath", "-o", "treecast", "./cmd/treecast"], cwd=output_directory, check=True)
    return os.path.join(output_directory, "treecast")


def upgrade_desks(network, desks):
    for desk in desks:
        desk.stop()
        desk.start()
    network.wait_until_settled()
    network.run_operator("directories", "appoint", "--operator-key", network.operator_key_file, "directory", *(desk.name for desk in desks[:3]))


def list_missing_tips(desks, tips):
    return [(desk.name, tip) for desk in desks for tip in sorted(set(tips) - set(desk.list_payloads()))]


def test(network, is_control):
    new_binary, network.binary = network.binary, build_first_release(os.path.join(network.root, "first_release"))
    network.create()
    old_desks = list(network.desks)
    network.binary = new_binary
    network.stop_service()
    network.start_service()
    if is_control:
        upgrade_desks(network, old_desks)
    new_desks = [network.admit_desk(f"new{index}") for index in range(NEW_RELAY_COUNT)]
    wait_until(lambda: all(desk.is_ready() for desk in new_desks), 80)

    statuses = {"from " + desk.name: desk.send_tip("from " + desk.name, 90)[0] for desk in (old_desks[0], new_desks[0])}
    log(f"the answers are {statuses}")
    accepted_tips = [tip for tip, status in statuses.items() if status == 201]
    if not accepted_tips:
        raise SetupError("no tip was accepted")
    time.sleep(DELIVERY_DEADLINE_S)
    is_split = len(accepted_tips) == 2 and bool(list_missing_tips(network.desks, accepted_tips))

    if not is_control:
        upgrade_desks(network, old_desks)
    wait_until(lambda: not list_missing_tips(network.desks, accepted_tips), RECOVERY_TIMEOUT_S)
    lost_tips = list_missing_tips(network.desks, accepted_tips)
    gap_count = sum("payload" not in entry for desk in network.desks for entry in desk.list_entries())
    return is_split or bool(lost_tips), (
        f"both sides accepted while apart: {is_split}; after the upgrade there are {gap_count} gaps, and these are missing: {lost_tips}")


run_test(test)
