#!/usr/bin/env python3
"""A node that cannot write its log says that it is not ready and refuses broadcasts, but stores and sends them.

The log is on a tmpfs of 8 MiB, which the script fills. With --control, it is not filled.
"""

import os
import shutil
import subprocess
import time

import harness

PAYLOAD = b"The vote is on Friday."


def run_check(environment):
    nodes = environment.start_devnet()
    reader, desk = nodes[1], nodes[3]
    desk.stop_process()
    log_directory, copy_directory = os.path.join(desk.data_dir, "inbox"), environment.get_path("inbox-copy")
    shutil.copytree(log_directory, copy_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "tmpfs", log_directory], check=True)
    try:
        shutil.copytree(copy_directory, log_directory, dirs_exist_ok=True)
        desk.start_process()
        desk.wait_until_ready()
        if not environment.is_control:
            subprocess.run(["dd", "if=/dev/zero", f"of={log_directory}/filler", "bs=4k", "count=2048"], stderr=subprocess.DEVNULL)
        for _ in range(30):
            reader.submit_payload(b"x" * 4000, "channel=feed&public=true&timeout=0s")
        if not environment.is_control:
            harness.wait_until(lambda: any(warning["code"] == "storage_failed" for warning in desk.get_status()["warnings"]),
                               60, "the warning storage_failed")
        time.sleep(10)
        was_ready = desk.get_status()["ready"]
        summary = environment.run_command("status", "--config", desk.config, text=True).stdout.partition("\n")[0]
        status_code, _ = desk.send_request("POST", "/v1/broadcasts?timeout=20s", PAYLOAD)
        is_ready = desk.get_status()["ready"]
        return not was_ready and not is_ready and status_code in (201, 202), (
            f"status printed {summary!r}; the submission got {status_code}, and its delivery count is {reader.count_deliveries(PAYLOAD)}")
    finally:
        subprocess.run(["umount", "--lazy", log_directory], check=True)


harness.run_script(run_check)
