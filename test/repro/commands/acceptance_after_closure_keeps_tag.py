#!/usr/bin/env python3
"""E7: a tip that is accepted after its channel's closure keeps its ID and tag in the outbox, also after a clean stop.

The control closes the channel after the acceptance. No client sees the acceptance in either case.
"""

import json
import os
import time

from harness import SetupError, log, require, run_test

ERASURE_TIMEOUT_S = 15


def test(network, is_control):
    network.create()
    desk = network.desks[0]

    def wait_until_accepted():
        require(lambda: desk.get_status().get("pending_count") == 0, 60, "pending_count is 0")

    result = network.run_command("send", "--config", desk.config_file, "--json", "--timeout", "0s",
                                 "--channel", "story", "The vote is on Friday.", check=False)
    if result.returncode != 3:
        raise SetupError(f"send exited with {result.returncode}; expected 3: {result.stderr}")
    receipt = json.loads(result.stdout)
    if is_control:
        wait_until_accepted()
    log(network.run_command("channel", "close", "--config", desk.config_file, "story").stdout.strip())
    wait_until_accepted()
    require(network.desks[1].list_payloads, 30, "another desk has the tip")
    time.sleep(ERASURE_TIMEOUT_S)
    desk.stop()
    with open(os.path.join(desk.directory, "data", "outbox"), "rb") as file:
        content = file.read()
    stored_fields = [field for field in ("id", "tag") if bytes.fromhex(receipt[field]) in content]
    return bool(stored_fields), (f"{ERASURE_TIMEOUT_S} s after the acceptance and the closure, the node stopped with the exit code "
                                 f"{desk.process.returncode}; its outbox has {stored_fields}")


run_test(test)
