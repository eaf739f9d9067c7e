#!/usr/bin/env python3
"""Three of 13 relays lose `data_dir`, return to their first roster, and accept tips as a separate network.

The directory node's key was replaced earlier. With --service-down it was not, and the service is down
for a while instead. The control restarts the same relays with their data.
"""

import os
import shutil
import sys

from harness import SetupError, log, require, run_test, wait_until

LATER_RELAY_COUNT = 9
DELIVERY_DEADLINE_S = 30
RECOVERY_TIMEOUT_S = 90


def list_missing_tips(desks, tips):
    return [(desk.name, tip) for desk in desks for tip in sorted(set(tips) - set(desk.list_payloads()))]


def test(network, is_control):
    is_service_down = "--service-down" in sys.argv
    network.create(relay_count=3)
    first_desks = list(network.desks)
    later_desks = [network.admit_desk(f"later{index}") for index in range(LATER_RELAY_COUNT)]
    network.wait_until_settled()
    if is_service_down:
        network.stop_service()
    else:
        serial = network.read_roster()["serial"]
        network.run_operator("rotate", "directory")
        require(lambda: network.read_roster()["serial"] > serial, 30, "the directory's new key is published")
        network.wait_until_settled()

    for desk in first_desks:
        desk.stop()
    for desk in first_desks:
        if not is_control:
            shutil.rmtree(os.path.join(desk.directory, "data"))
        desk.start()
    wait_until(lambda: all(desk.is_ready() for desk in network.desks), 90)
    ready_desks = [desk for desk in network.desks if desk.is_ready()]
    log(f"serials of the ready desks: { {desk.name: desk.get_serial() for desk in ready_desks} }")

    accepted_tips = []
    for desk in (first_desks[0], later_desks[0]):
        tip = "from " + desk.name
        status = desk.send_tip(tip, 120)[0]
        log(f"{desk.name} answered {status}, with the warnings {desk.list_warnings()}")
        if status == 201:
            accepted_tips.append(tip)
    if not accepted_tips:
        raise SetupError("no tip was accepted")
    wait_until(lambda: not list_missing_tips(ready_desks, accepted_tips), DELIVERY_DEADLINE_S)
    late_tips = list_missing_tips(ready_desks, accepted_tips)

    if is_service_down:
        network.start_service()
    wait_until(lambda: not list_missing_tips(network.desks, accepted_tips), RECOVERY_TIMEOUT_S)
    lost_tips = list_missing_tips(network.desks, accepted_tips)
    gap_count = sum("payload" not in entry for desk in network.desks for entry in desk.list_entries())
    log(f"serials at the end: {[desk.get_serial() for desk in network.desks]}; missing: {lost_tips}")
    return bool(late_tips or lost_tips), (
        f"{len(accepted_tips)} tips were accepted; {len(late_tips)} deliveries were missing at {len(ready_desks)} ready desks "
        f"after {DELIVERY_DEADLINE_S} s, and {len(lost_tips)} at the end, with {gap_count} gaps")


run_test(test)
