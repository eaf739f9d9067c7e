#!/usr/bin/env python3
"""A3: one `send` makes two broadcasts if data_dir is restored while it repeats its request.

A proxy, which stands for a tunnel, drops the answer to the submission and then refuses connections. The tip is
delivered. The desk is killed, its data_dir is restored from a copy that precedes the tip, and the proxy
resumes. --control restarts the desk without the restoration.
"""

import os
import re
import select
import shutil
import signal
import socket
import subprocess
import threading
import time

from harness import require, run_script, wait_until

PAYLOAD = b"one submission" * 280  # The proxy recognizes the encrypted submission by its size.


class Proxy:
    def __init__(self, target_port):
        self.target_port, self.is_down, self.has_dropped = target_port, False, False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.forward_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def forward_connection(self, client):
        try:
            with client, socket.create_connection(("127.0.0.1", self.target_port)) as server:
                drops_answer, request_byte_count = False, 0
                while not self.is_down:
                    source = select.select([client, server], [], [])[0][0]
                    data = source.recv(65536)
                    if not data:
                        return
                    if source is server and drops_answer:
                        self.is_down = self.has_dropped = True
                        return
                    request_byte_count += len(data) if source is client else 0
                    drops_answer = request_byte_count >= len(PAYLOAD) and not self.has_dropped
                    (server if source is client else client).sendall(data)
        except OSError:
            pass


def count_deliveries(reader):
    return sum(entry.get("payload") == PAYLOAD for entry in reader.list_entries())


def run_scenario(network, is_control):
    network.start()
    sender, reader = network.nodes[3], network.nodes[5]
    require(reader.submit(b"an earlier tip")[0] == 201, "the earlier tip was not accepted")
    require(wait_until(sender.list_entries, 30), "the desk lacks the earlier tip after 30 s")
    backup_directory = os.path.join(network.directory, "backup")
    shutil.copytree(sender.data_directory, backup_directory)
    proxy = Proxy(sender.port)
    config_path = os.path.join(sender.directory, "proxy.toml")
    with open(sender.config_path) as original, open(os.open(config_path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as copy:
        copy.write(re.sub(r"(api_address = .*:)\d+", rf"\g<1>{proxy.port}", original.read()))
    send = subprocess.Popen([network.program, "send", "--config", config_path, PAYLOAD],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        require(wait_until(lambda: proxy.has_dropped and count_deliveries(reader), 30), "the tip is not delivered after 30 s")
        sender.stop(signal.SIGKILL)
        if not is_control:
            shutil.rmtree(sender.data_directory)
            shutil.copytree(backup_directory, sender.data_directory)
        sender.start()
        sender.wait_until_ready()
        proxy.is_down = False
        output = send.communicate(timeout=150)[0]
    finally:
        send.kill()
    time.sleep(5)
    delivery_count = count_deliveries(reader)
    return delivery_count != 1, (f"send exited with {send.returncode} ({output.splitlines()[-1]}); "
                                 f"a reader has the tip {delivery_count} times")


run_script(run_scenario)
