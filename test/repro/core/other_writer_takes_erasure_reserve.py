#!/usr/bin/env python3
"""E5: while another program keeps a disk full, an accepted tip's ID stays in the outbox.

The sender's data_dir is a tmpfs whose syncs take 5 ms. Once a tip is pending, another program appends to a file
there every 2 ms, and ignores ENOSPC. With --control that program fills the disk once and stops.
"""
import os
import subprocess
import threading
import time

from harness import log, require, run_script, wait_until

WRITE_INTERVAL_SECONDS = 0.002
OBSERVATION_SECONDS = 135


def fill_disk(descriptor):
    try:
        while os.write(descriptor, bytes(1 << 16)):
            pass
    except OSError:
        pass


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    sender = nodes[-1]
    subprocess.run(["cp", "-a", sender.data_directory, sender.data_directory + ".copy"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", sender.data_directory], check=True)
    subprocess.run(["cp", "-a", sender.data_directory + ".copy/.", sender.data_directory], check=True)
    network.start_nodes(nodes)
    nodes[1].broadcast(b"creates the files of the log")
    sender.start_injection("fsync,fdatasync", "delay_enter=5ms")
    tip_id = sender.store_broadcast(b"a tip")
    descriptor = os.open(os.path.join(sender.data_directory, "filler"), os.O_WRONLY | os.O_CREAT)
    fill_disk(descriptor)

    def keep_disk_full():
        while True:
            fill_disk(descriptor)
            time.sleep(WRITE_INTERVAL_SECONDS)

    if not is_control:
        threading.Thread(target=keep_disk_full, daemon=True).start()
    if not wait_until(lambda: sender.get_state(tip_id) == "accepted", 40):
        require(not is_control, "the tip was not accepted")
        return False, "the tip stayed pending"
    accepted_at = time.monotonic()

    def is_erased():
        return bytes.fromhex(tip_id) not in sender.read_outbox()

    if wait_until(is_erased, OBSERVATION_SECONDS):
        return False, f"the ID was erased {time.monotonic() - accepted_at:.0f} s after the acceptance"
    log(f"outbox.reserve has {os.path.getsize(sender.outbox_path + '.reserve')} bytes; {sender.describe_status()}")
    sender.stop_injection()
    sender.stop()
    return True, (f"the outbox has the ID {OBSERVATION_SECONDS} s after a client saw the acceptance; a stop exits with "
                  f"{sender.process.returncode} and erases it: {is_erased()}")


run_script(run_scenario)
