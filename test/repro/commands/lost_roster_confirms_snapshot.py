#!/usr/bin/env python3
"""A snapshot without a valid roster publishes without the network, and undoes a revocation.

The snapshot has a damaged roster.bin and no data directory. In the control it is complete.
"""

import os
import shutil
import time

from harness import log, run_test, wait_until


def test(network, is_control):
    copy_directory = os.path.join(network.root, "copy")
    network.create()
    relays = list(network.desks)
    network.admit_desk("spy", relay="no")
    network.wait_until_settled()
    network.stop_service()
    shutil.copytree(network.state_directory, copy_directory)
    network.start_service()
    network.run_operator("revoke", "spy")
    network.wait_until_settled(relays)
    serial = relays[0].get_serial()
    if not is_control:
        shutil.rmtree(os.path.join(copy_directory, "directory", "data"))
        os.truncate(os.path.join(copy_directory, "roster.bin"), 100)
    network.restore_backup(copy_directory)
    for rate in range(400, 403):  # The service may exit, and systemd would start it again.
        network.stop_service()
        network.service = network.start_process(network.service_log_file, "operator", "--state-dir", network.state_directory, "serve", "--activation-delay=3s")
        time.sleep(5)
        network.run_operator("set", f"max_broadcast_rate={rate}")
    if not wait_until(lambda: relays[0].get_serial() > serial, 30):
        log(open(network.service_log_file).readlines()[-2:])
        network.stop_service()
        network.run_operator("recover", "--roster", os.path.join(relays[0].directory, "data", "rosters"))
        network.start_service()
        network.wait_until_settled(relays)
    member_count = relays[0].get_status()["member_count"]
    return member_count != 5, f"roster {relays[0].get_serial()} has {member_count} members; expected 5"


run_test(test)
