#!/usr/bin/env python3
"""S3: delivery never resumes after a full disk if the backlog exceeds the space that becomes free.

The desk has 1 MiB for its data, and retention_age = 20s. Another file fills that disk while a feed sends 300 tips of 4 KiB,
and is then removed. --control has the same disk and tips without that file: the desk fills the disk itself, and retention frees it.
"""

import os
import shutil
import subprocess
import time

import harness

TIP_COUNT = 300
OBSERVATION_DURATION_S = 180


def run_check(environment):
    *senders, desk = environment.start_devnet(flags=["--retention-age=20s"])
    desk.stop_process()
    shutil.rmtree(desk.data_dir)
    os.mkdir(desk.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", desk.data_dir], check=True)
    desk.write_config(desk.config, retention_age="20s")
    desk.start_process()
    desk.wait_until_ready()
    output_path, filler_path = environment.get_path("tail.out"), os.path.join(desk.data_dir, "filler")
    with open(output_path, "wb") as output_file:
        environment.start_command("tail", "--follow", "--config", desk.config, stdout=output_file)

    def count_lines():
        with open(output_path, "rb") as output_file:
            return output_file.read().count(b"\n")

    senders[0].submit_payload(b"first tip")
    harness.wait_until(count_lines, 30, "the first delivery")
    if not environment.is_control:
        subprocess.run(["dd", "if=/dev/zero", "bs=4096", "of=" + filler_path], capture_output=True)
    for index in range(TIP_COUNT):
        senders[0].submit_payload(str(index).encode().ljust(4096, b"x"), "channel=feed&public=true&timeout=0s")
        time.sleep(0.05)
    if not environment.is_control:
        os.remove(filler_path)
    start_time = time.monotonic()
    while count_lines() <= TIP_COUNT and time.monotonic() - start_time < OBSERVATION_DURATION_S:
        time.sleep(1)
    description = (f"{time.monotonic() - start_time:.0f} s after the last tip, tail has {count_lines() - 1} of {TIP_COUNT}; "
                   f"the log holds {sum('payload' in entry for entry in desk.read_entries())} tips; "
                   f"{shutil.disk_usage(desk.data_dir).free} bytes are free; ready is {desk.get_status()['ready']}")
    subprocess.run(["umount", "--lazy", desk.data_dir], check=True)
    return count_lines() <= TIP_COUNT, description


if __name__ == "__main__":
    harness.run_script(run_check)
