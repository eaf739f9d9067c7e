#!/usr/bin/env python3
"""S4: one of 9 relays never ends its listing of removed keys. A desk whose log was deleted fetches every retained tip, but stays not ready.

With --control, that relay lists honestly.
"""
import os
import shutil
import subprocess
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 9))
LIAR_COUNT = int(os.environ.get("LIAR_COUNT", 1))
TIMEOUT_S = 180


def check_readiness(network, is_control):
    network.start_devnet(MEMBER_COUNT, 'retention_size = "1MiB"')
    sender, desk = network.nodes[1:3]
    mocks = [network.mock]
    for liar in network.nodes[3:2 + LIAR_COUNT]:
        network.stop_node(liar)
        mocks.append(network.start_process([os.path.join(network.directory, "mock_member"), liar.config],
                                           stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True))
    for _ in range(300):
        require_value(wait_until(lambda: sender.submit_tip("x" * 4000, 0, "&channel=feed&public=true")[0] in (201, 202), 30), "a tip was refused")
        time.sleep(0.06)
    time.sleep(10)
    code, receipt = sender.submit_tip("recent tip")
    require_value(code == 201, f"the submission got {code}: {receipt}")
    for mock in [] if is_control else mocks:
        print("extend_listings", file=mock.stdin, flush=True)
    network.stop_node(desk)
    shutil.rmtree(os.path.join(os.path.dirname(desk.config), "data", "inbox"))
    network.start_node(desk)
    started_at = time.monotonic()
    is_ready = wait_until(lambda: desk.get_status()["ready"], TIMEOUT_S)
    require_value(desk.has_delivered(receipt["id"]), "the desk lacks the recent tip")
    return not is_ready, (f"{time.monotonic() - started_at:.0f} s after the start, ready={bool(is_ready)}, "
                          f"warnings={desk.list_warnings()}, and a tip gets {desk.submit_tip('new tip')[0]}")


run_test(check_readiness)
