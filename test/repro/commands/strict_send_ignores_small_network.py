#!/usr/bin/env python3
"""C3: `send --strict --idempotency-key` broadcasts in a small network, without a warning, if the node waits for its new key.

A relay joins again with --port, because another program has taken its port. In the control the old port stays free.
"""

import os

from harness import log, occupy_port, require, run_test, wait_until

TEXT = "The harbor vote is on Friday."


def test(network, is_control):
    network.activation_delay = "10s"
    network.create()
    desk, reader = network.desks[:2]
    desk.stop()
    with occupy_port(9100 if is_control else desk.port):
        invitation = network.run_operator("rotate", desk.name).stdout.strip()
        network.run_command("join", "--config", desk.config_file, "--port", "9000", invitation)
        desk.start()
        require(desk.get_status, 20, "the node answers")
        log(f"the warnings are {desk.list_warnings()}")
        result = network.run_command("send", "--config", desk.config_file, "--strict",
                                     "--idempotency-key", os.urandom(16).hex(), TEXT, check=False, timeout=150)
    is_delivered = bool(wait_until(lambda: TEXT in reader.list_payloads(), 20))
    return is_delivered, (f"send --strict exited with {result.returncode} and printed {result.stderr!r} on standard error; "
                          f"the tip was delivered among {reader.get_status()['member_count']} members: {is_delivered}")


run_test(test)
