#!/usr/bin/env python3
"""S6: one of 9 relays makes a false claim on each new link and closes it. A restarted desk's stored channel then stays busy.

With --control, that relay closes the links without a claim.
"""
import os
import subprocess
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 9))
LIAR_COUNT = int(os.environ.get("LIAR_COUNT", 1))
TIMEOUT_S = 90


def check_channel(network, is_control):
    network.start_devnet(MEMBER_COUNT)
    desk = network.nodes[1]
    code, receipt = desk.submit_tip("part 1", parameters="&channel=story")
    require_value(code == 201, f"the submission got {code}: {receipt}")
    for liar in network.nodes[2:1 + LIAR_COUNT]:
        network.stop_node(liar)
        mock = network.start_process([os.path.join(network.directory, "mock_member"), liar.config],
                                     stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        print("claim_and_close", int(not is_control), file=mock.stdin, flush=True)
    network.send_mock_command("claim_and_close", int(not is_control))
    time.sleep(5)
    network.stop_node(desk)
    network.start_node(desk)
    started_at = time.monotonic()
    is_stored = wait_until(lambda: desk.submit_tip("part 2", 0, "&channel=story")[0] in (201, 202), TIMEOUT_S, 1)
    return not is_stored, (f"{time.monotonic() - started_at:.0f} s after the restart, is_stored={bool(is_stored)}, "
                           f"ready={desk.get_status()['ready']}, warnings={desk.list_warnings()}")


run_test(check_channel)
