#!/usr/bin/env python3
"""After `invite --csv` has failed to print, the repeat that it asks for marks every desk `new=no`.

The control omits the failed import.
"""

import subprocess

from harness import SetupError, log, parse_csv, run_test


def test(network, is_control):
    network.initialize()
    list_file = network.write_file("desks.csv", "name\nnorth\nsouth\nwest\n")
    if not is_control:
        with open("/dev/full", "w") as output:
            result = subprocess.run(
                [network.binary, "operator", "--state-dir", network.state_directory, "invite", "--csv", list_file],
                stdout=output, stderr=subprocess.PIPE, text=True, timeout=60)
        if result.returncode != 1:
            raise SetupError(f"the first import exited with {result.returncode}; expected 1")
        log(result.stderr.strip())
    rows = parse_csv(network.run_operator("invite", "--csv", list_file).stdout)
    new_count = sum(row["new"] == "yes" for row in rows.values())
    return new_count != 3, f"{new_count} of 3 desks that never had a printed invitation are marked new=yes"


run_test(test)
