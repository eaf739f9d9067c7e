#!/usr/bin/env python3
"""`rotate NAME` does not let a desk start relaying if it was invited with `--no-relay`.

If `rotate --help` has a flag `--relay`, the script passes it. The control invites without `--no-relay`.
"""

from harness import run_test


def test(network, is_control):
    network.create()
    desk = network.admit_desk("desk", "no", network.invite("desk", *([] if is_control else ["--no-relay"])))
    network.wait_until_settled()
    flags = ["--relay"] if "--relay" in network.run_operator("rotate", "--help").stdout else []
    invitation = network.run_operator("rotate", *flags, "desk").stdout.strip()
    result = desk.join(invitation, "--relay", "yes", check=False)
    return result.returncode != 0, f"join --relay yes exited with {result.returncode}: {result.stderr.strip()!r}"


run_test(test)
