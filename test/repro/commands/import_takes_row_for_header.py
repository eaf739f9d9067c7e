#!/usr/bin/env python3
"""O8: `invite --csv` takes a data row for the header if only the name column has a label.

With --control the cell "desk" of the unlabelled column is "office".
"""
from harness import log, parse_csv, run_test


def test(network, is_control):
    network.initialize()
    cell = "office" if is_control else "desk"
    list_file = network.write_file("desks.csv", f"name,\nNorth,radio\nSouth,{cell}\nEast,newspaper\n")
    result = network.run_operator("invite", "--csv", list_file, check=False)
    log(result.stderr.strip())
    names = list(parse_csv(result.stdout))
    return result.returncode == 0 and names != ["North", "South", "East"], f"exit code {result.returncode}; invited {names}"


run_test(test)
