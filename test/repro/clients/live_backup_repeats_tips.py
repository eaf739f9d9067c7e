#!/usr/bin/env python3
"""S4, A4: after the restoration of a backup of a running desk, a cursor into the lost part is accepted and its reader gets tips twice.

`tar --sort=name` archives data_dir into a pipe that is read slowly, as with a remote backup. Five tips arrive while it runs.
With --control, they arrive after tar has finished, and the reader must get unknown_cursor.
"""

import json
import os
import shutil
import subprocess
import time

import harness

# The node saves its manifest at most 30 s after its progress has changed.
BACKUP_DURATION_S = 40


def run_check(environment):
    sender, desk = environment.start_devnet()[:2]

    def send_tips(name, count):
        payloads = [f"{name} {index} ".encode().ljust(4096, b"x") for index in range(count)]
        for payload in payloads:
            sender.submit_payload(payload, "channel=feed&public=true&timeout=0s")
        harness.wait_until(lambda: desk.count_deliveries(payloads[-1]), 60, "the delivery of the tips", 0.5)

    def run_tail(*flags):
        result = environment.run_command("tail", "--json", "--config", desk.config, *flags, text=True)
        return [json.loads(line) for line in result.stdout.splitlines()], result

    send_tips("earlier", 50)
    archiver = environment.start_process(["tar", "--sort=name", "-C", desk.data_dir, "-cf", "-", "."], stdout=subprocess.PIPE)
    archive = archiver.stdout.read() if environment.is_control else archiver.stdout.read(20_000)
    send_tips("later", 5)
    time.sleep(BACKUP_DURATION_S)
    archive += archiver.stdout.read()
    read_entries, _ = run_tail()

    desk.stop_process()
    shutil.rmtree(desk.data_dir)
    os.mkdir(desk.data_dir)
    subprocess.run(["tar", "-C", desk.data_dir, "-xf", "-"], input=archive, check=True)
    desk.start_process()
    desk.wait_until_ready()
    send_tips("new", 1)
    resumed_entries, result = run_tail("--after", read_entries[-1]["cursor"])
    read_ids = {entry["id"] for entry in read_entries}
    repeated_sequences = [entry["sequence"] for entry in resumed_entries if entry.get("id") in read_ids]
    return bool(repeated_sequences), (
        f"tail --after exited with {result.returncode} {result.stderr.strip()[:24]!r}, repeated the sequences {repeated_sequences} "
        f"and printed {sum('gap' in entry for entry in resumed_entries)} gaps")


if __name__ == "__main__":
    harness.run_script(run_check)
