#!/usr/bin/env python3
"""O10: `join --port` registers a port at which a node with a listen_address does not listen.

The control has no listen_address. A join that is refused is no bug.
"""

import os
import socket

from harness import require, run_test, wait_until

NEW_PORT = 9000


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test(network, is_control):
    network.create()
    desk = network.desks[0]
    if not is_control:
        desk.stop()
        with open(desk.config_file, "a") as file:
            file.write(f'listen_address = "127.0.0.1:{desk.port}"\n')
        desk.start()
        network.wait_until_settled()
    invitation = network.run_operator("rotate", desk.name).stdout.strip()
    result = network.run_command("join", "--config", desk.config_file, "--port", str(NEW_PORT), invitation, check=False)
    if result.returncode != 0:
        return "listen_address" not in result.stderr, "join refused: " + result.stderr.strip().splitlines()[-1]
    require(lambda: not os.path.exists(os.path.join(desk.directory, "node.key.pending")), 60, "the new key is in force")
    is_reachable = bool(wait_until(lambda: is_listening(NEW_PORT), 15))
    return not is_reachable, f"the roster has {network.list_desks()[desk.name]['address']}; the node listens there: {is_reachable}"


run_test(test)
