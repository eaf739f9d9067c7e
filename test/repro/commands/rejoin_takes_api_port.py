#!/usr/bin/env python3
"""`join --port` registers a stopped relay at its own API port, and its node then exits at every start.

The relay moves to the next port, as a user does whose first port is blocked. The control moves it to port 9000.
"""

import os

from harness import run_test, wait_until


def test(network, is_control):
    network.create()
    desk = network.desks[0]
    desk.stop()
    invitation = network.run_operator("rotate", desk.name).stdout.strip()
    port = 9000 if is_control else desk.port + 1
    result = network.run_command("join", "--config", desk.config_file, "--port", str(port), invitation, check=is_control)
    desk.start()
    pending_key_file = os.path.join(desk.directory, "node.key.pending")
    wait_until(lambda: not os.path.exists(pending_key_file), 60)
    exit_codes = []
    while len(exit_codes) < 3 and wait_until(lambda: desk.process.poll() is not None, 10):
        exit_codes.append(desk.process.returncode)
        desk.start()
    with open(desk.log_file) as file:
        last_line = file.read().splitlines()[-1]
    return not wait_until(desk.is_ready, 20), (
        f"join exited with {result.returncode}, and the node with {exit_codes}; its last line is {last_line!r}")


run_test(test)
