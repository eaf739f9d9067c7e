#!/usr/bin/env python3
"""The answer to a `send` is lost, and the machine boots from an image of its disk that precedes the request by seconds.

With --same-boot, the file system is rolled back without a boot. With --control, nothing is restored, and the node crashes before it reads the request.
"""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid

import harness

PAYLOAD = b"The vote is on Friday." * 180  # The proxy recognizes the encrypted submission by its size.


def run_check(environment):
    nodes = environment.start_devnet()
    sender, reader, has_cut = nodes[1], nodes[2], threading.Event()
    sender.submit_payload(b"an earlier tip")
    harness.wait_until(lambda: sender.count_deliveries(b"an earlier tip"), 30, "the earlier tip")
    time.sleep(3)
    node_directory, image_directory = os.path.dirname(sender.config), environment.get_path("image")
    os.kill(sender.pid, signal.SIGSTOP)
    shutil.copytree(node_directory, image_directory)
    os.kill(sender.pid, signal.SIGCONT)

    def is_forwarded(connection, _data=None):
        if has_cut.is_set() or connection.request_byte_count < len(PAYLOAD):
            return True
        has_cut.set()
        return False

    class RequestDroppingConnection(harness.Proxy.Connection):
        is_stalled = property(lambda connection: not is_forwarded(connection), lambda *_: None)

    proxy = harness.Proxy(sender.port, is_forwarded)
    if environment.is_control:
        proxy.Connection = RequestDroppingConnection
    config = sender.write_config(environment.get_path("tunnel.toml"), api_address=proxy.address)
    send = environment.start_command("send", "--config", config, "--timeout", "90s", PAYLOAD, stdout=subprocess.DEVNULL)
    harness.wait_until(has_cut.is_set, 30, "the submission")
    proxy.is_down = True
    if not environment.is_control:
        harness.wait_until(lambda: reader.count_deliveries(PAYLOAD), 30, "the first delivery")
    sender.stop_process(signal.SIGKILL)
    if not environment.is_control:
        shutil.rmtree(sender.data_dir)
        shutil.copytree(image_directory, node_directory, dirs_exist_ok=True)  # The nonce file keeps its birth time.
        if "--same-boot" not in sys.argv:
            with open(environment.get_path("boot_id"), "w") as boot_file:
                print(uuid.uuid4(), file=boot_file)
            subprocess.run(["mount", "--bind", boot_file.name, "/proc/sys/kernel/random/boot_id"], check=True)  # The mount namespace is private.
    sender.start_process()
    sender.wait_until_ready()
    for connection in list(proxy.connections):
        connection.close_sockets()
    proxy.is_down = False
    send.wait(100)
    time.sleep(8)
    delivery_count = reader.count_deliveries(PAYLOAD)
    is_bug = delivery_count != 1 or send.returncode not in ((0,) if environment.is_control else (0, 3))
    return is_bug, f"send exited with {send.returncode}, and another node delivered the tip {delivery_count} times"


harness.run_script(run_check)
