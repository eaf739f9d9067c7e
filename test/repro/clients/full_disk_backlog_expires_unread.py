#!/usr/bin/env python3
"""S3: retention removes the tips that waited for a full disk as soon as they are synced, so a reader at the end of the log misses them.

The desk has retention_age = 30s, and the others keep the tips for a day. Another file fills the desk's disk while a feed sends 300 tips,
and for 35 s afterwards. A reader polls once a second. With --control, the desk is stopped for that time instead.
"""

import os
import shutil
import subprocess
import time

import harness

TIP_COUNT = 300


def run_check(environment):
    desk, sender, *_ = environment.start_devnet()
    desk.stop_process()
    shutil.rmtree(desk.data_dir)
    os.mkdir(desk.data_dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", desk.data_dir], check=True)
    desk.write_config(desk.config, retention_age="30s")
    desk.start_process()
    desk.wait_until_ready()
    output_path, filler_path = environment.get_path("tail.out"), os.path.join(desk.data_dir, "filler")
    with open(output_path, "wb") as output_file:
        environment.start_command("tail", "--follow", "--config", desk.config, stdout=output_file)
    sender.submit_payload(b"first tip")
    cursor = harness.wait_until(desk.read_entries, 30, "the first delivery")[-1]["cursor"]
    if environment.is_control:
        desk.stop_process()
    subprocess.run(["dd", "if=/dev/zero", "bs=4096", "of=" + filler_path], capture_output=True)
    for index in range(TIP_COUNT):
        sender.submit_payload(b"item %d" % index, "channel=feed&public=true&timeout=0s")
        time.sleep(0.05)
    time.sleep(35)
    os.remove(filler_path)
    if environment.is_control:
        desk.start_process()
        desk.wait_until_ready()
    entries = []
    for _ in range(20):
        time.sleep(1)
        entries += desk.read_entries(entries[-1]["cursor"] if entries else cursor)
    with open(output_path, "rb") as output_file:
        followed_count = output_file.read().count(b"item ")
    polled_count = sum("payload" in entry for entry in entries)
    subprocess.run(["umount", "--lazy", desk.data_dir], check=True)
    return min(polled_count, followed_count) < TIP_COUNT, (
        f"of {TIP_COUNT} tips, the polling reader got {polled_count} and tail --follow {followed_count}; "
        f"gaps: {[entry['gap'] for entry in entries if 'gap' in entry]}")


if __name__ == "__main__":
    harness.run_script(run_check)
