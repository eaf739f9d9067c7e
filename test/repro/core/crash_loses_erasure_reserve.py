#!/usr/bin/env python3
"""E5: a crash during an outbox write on a disk that another program keeps full loses the erasure's reserve.

The sender's data_dir is a tmpfs whose syncs take 20 ms and whose removals take 10 ms.
Another program appends to a file there every 2 ms. The sender is
killed just after the rename that stores a tip's acceptance, and restarted. With --control it is killed 1 s later.
"""
import os
import signal
import subprocess
import threading
import time

from harness import log, require, run_script, wait_until

OBSERVATION_SECONDS = 135
TIP = b"the text of a confidential tip"


def keep_disk_full(descriptor):
    while True:
        try:
            os.write(descriptor, bytes(1 << 16))
        except OSError:
            time.sleep(0.002)


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    sender = nodes[-1]
    subprocess.run(["cp", "-a", sender.data_directory, sender.data_directory + ".copy"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", sender.data_directory], check=True)
    subprocess.run(["cp", "-a", sender.data_directory + ".copy/.", sender.data_directory], check=True)
    tracer_command = ["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync,unlinkat",
                      "-e", "inject=fsync,fdatasync:delay_enter=20ms", "-e", "inject=unlinkat:delay_exit=10ms"]
    sender.start(tracer_command)
    network.start_nodes(nodes[:-1])
    network.wait_until_ready([sender])
    nodes[1].broadcast(b"creates the files of the log")
    tip_id = sender.store_broadcast(TIP)
    descriptor = os.open(os.path.join(sender.data_directory, "filler"), os.O_WRONLY | os.O_CREAT)
    threading.Thread(target=keep_disk_full, args=(descriptor,), daemon=True).start()

    def list_outbox_files():
        """Return the name and size of each file of the outbox, and whether it has the tip's ID or text."""
        files = []
        for name in sorted(name for name in os.listdir(sender.data_directory) if "outbox" in name):
            try:
                with open(os.path.join(sender.data_directory, name), "rb") as opened:
                    content = opened.read()
                files.append((name, len(content), bytes.fromhex(tip_id) in content or TIP in content))
            except FileNotFoundError:
                pass
        return files

    def is_erased():
        return not any(has_tip for _, _, has_tip in list_outbox_files())

    reserve_path = sender.outbox_path + ".reserve"
    require(wait_until(lambda: TIP not in sender.read_outbox(), 60, 0.001), "the acceptance was not stored")
    if is_control:
        time.sleep(1)
    sender.stop(signal.SIGKILL)
    log(f"after the kill: {list_outbox_files()}")
    require(os.path.exists(reserve_path) == is_control, "the kill missed its interval")
    sender.start(tracer_command)
    require(wait_until(lambda: sender.get_state(tip_id) == "accepted", 50), "the restarted sender did not report the acceptance")
    if wait_until(is_erased, OBSERVATION_SECONDS):
        return False, f"the ID was erased: {list_outbox_files()}"
    log(f"{list_outbox_files()}; {sender.describe_status()}")
    sender.stop()
    return True, (f"the outbox has the ID {OBSERVATION_SECONDS} s after a client saw the acceptance; a stop exits with "
                  f"{sender.process.returncode} and erases it: {is_erased()}")


run_script(run_scenario)
