#!/usr/bin/env python3
"""Another user listens at the port of a stopped tunnel, and forwards to the node. It needs root.

With --control, the listener runs as a service's account.
"""

import os
import socket
import threading

import harness


def run_check(environment):
    node = environment.start_devnet()[1]
    node.wait_until_ready()  # This also loads the modules that the other user may be unable to read.
    port = node.port + 1000
    parent_socket, child_socket = socket.socketpair()
    if (child_pid := os.fork()) == 0:
        os.setuid(33 if environment.is_control else 1234)
        has_token = threading.Event()
        harness.Proxy(node.port, lambda connection, _: node.token.encode() in connection.last_request and has_token.set() or True, port)
        child_socket.send(b".")
        parent_socket.close()
        child_socket.recv(1)
        child_socket.send(bytes([has_token.is_set()]))
        os._exit(0)
    parent_socket.recv(1)
    config = node.write_config(environment.get_path("tunnel.toml"), api_address=f"127.0.0.1:{port}")
    result = environment.run_command("send", "--config", config, "a tip", text=True)
    parent_socket.send(b".")
    has_token = parent_socket.recv(1) == b"\1"
    os.waitpid(child_pid, 0)
    return has_token or result.returncode != 0, f"the listener got the token: {has_token}; send exited with {result.returncode}: {result.stderr.splitlines()[-1:]}"


harness.run_script(run_check)
