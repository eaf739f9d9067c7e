#!/usr/bin/env python3
"""E8: on a disk that another program keeps full, the run that a restart adds makes every write of the outbox fail.

With --control, the node only stops.
"""

import os
import shutil
import subprocess
import threading
import time

import harness


def fill_disk(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while True:
        try:
            os.write(descriptor, bytes(4096))
        except OSError:
            time.sleep(0.00002)


def run_check(environment):
    node = environment.start_devnet()[0]
    node.stop_process()
    shutil.rmtree(node.data_dir)
    os.mkdir(node.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", node.data_dir], check=True)
    node.start_process()
    node.wait_until_ready()
    threading.Thread(target=fill_disk, args=(os.path.join(node.data_dir, "filler"),), daemon=True).start()
    for _ in range(0 if environment.is_control else 5):
        time.sleep(3)
        node.stop_process()
        node.start_process()
    time.sleep(3)
    node.stop_process()
    age_s = time.time() - os.stat(os.path.join(node.data_dir, "outbox")).st_mtime
    subprocess.run(["umount", "--lazy", node.data_dir], check=True)
    with open(node.log) as log_file:
        failure_count = log_file.read().count("the erasure at the stop failed")
    return failure_count, f"{failure_count} stops reported a failed erasure; the outbox was written {age_s:.1f} s before the last"


harness.run_script(run_check)
