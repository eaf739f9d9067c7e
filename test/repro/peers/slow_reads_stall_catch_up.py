#!/usr/bin/env python3
"""If a read of a key file takes 3 ms, a relay that restarts just after writing that file stays `catching_up`.

With --control, strace traces the same reads without a delay.
"""
import glob
import os
import subprocess
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = 6
READY_TIMEOUT_S = 30


def check_catch_up(network, is_control):
    network.start_devnet(MEMBER_COUNT)
    target = network.nodes[2]
    network.send_mock_command("send_messages", network.nodes[1].index, 430, 255)
    key_paths = require_value(
        wait_until(lambda: glob.glob(os.path.join(os.path.dirname(target.config), "**", "*.keys"), recursive=True), 220),
        "the target wrote no key file within 220 s")
    network.send_mock_command("send_messages", network.nodes[1].index, 0, 255)
    network.stop_node(target)
    injection = [] if is_control else ["-e", "inject=pread64:delay_enter=3000"]
    # With -D, the node is the started process, so that the harness stops it.
    network.start_process(["strace", "-D", "-qq", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=pread64", "-P", key_paths[0], *injection,
                           network.program, "node", "--config", target.config], stderr=subprocess.DEVNULL)
    require_value(wait_until(target.get_status, 20), "the target did not start")
    start_time = time.monotonic()
    is_ready = wait_until(lambda: target.get_status()["ready"], READY_TIMEOUT_S)
    return not is_ready, f"after {time.monotonic() - start_time:.0f} s, ready is {bool(is_ready)} and the warnings are {target.list_warnings()}"


run_test(check_catch_up)
