#!/usr/bin/env python3
"""O11: a desk that joined before rotate-signing-key accepts the retired key as the join service.

A proxy shows whether the desk sends a request to a service that runs on a copy of the old state. In the control the desk has joined after the rotation.
"""

import contextlib
import os
import select
import socket
import threading

from harness import require, run_test

MAX_ALERT_SIZE = 100


def start_counting_proxy(sizes):
    """Forwards a new port to the join service. For each connection, sizes gets the client's bytes after the server's first."""
    listener = socket.create_server(("127.0.0.1", 0))

    def forward_connections():
        while True:
            with listener.accept()[0] as client, socket.create_connection(("127.0.0.1", 7411)) as server:
                size, has_answer = 0, False
                with contextlib.suppress(OSError):
                    while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 16):
                        has_answer |= source is server
                        size += len(data) * (has_answer and source is client)
                        (server if source is client else client).sendall(data)
                sizes.append(size)

    threading.Thread(target=forward_connections, daemon=True).start()
    return listener.getsockname()[1]


def test(network, is_control):
    copy_directory = os.path.join(network.root, "copy")
    rotation = ("rotate-signing-key", "--operator-key", network.operator_key_file)
    network.create()
    network.run_operator("backup", copy_directory)
    if is_control:
        network.run_operator(*rotation)
        network.wait_until_settled()
    desk = network.admit_desk("North", relay="no")
    if not is_control:
        network.run_operator(*rotation)
    network.wait_until_settled()
    for member in network.desks:
        member.stop()
    network.restore_backup(copy_directory)
    network.run_operator("recover", "--no-network")
    network.start_service()
    sizes = []
    network.write_file(desk.config_file, open(desk.config_file).read().replace(":7411", f":{start_counting_proxy(sizes)}"))
    desk.start()
    require(lambda: sizes, 60, "the desk calls the service")
    return sizes[0] > MAX_ALERT_SIZE, f"the desk sent {sizes[0]} bytes after it had the service's certificate"


run_test(test)
