#!/usr/bin/env python3
"""A snapshot that no roster contradicts revives a cancelled invitation.

The service is down at the cancellation, so no roster follows it. The snapshot is a copy of the files. With --overwrite
it is copied over the existing files. With --image it is a disk image of the running host, which gets a new boot ID.
The control kills and restarts the service instead, which must hold up no invitation.
"""

import signal
import subprocess
import sys
import uuid

from harness import list_warning_codes, log, run_test


def run_shell(network, script):
    subprocess.run(["sh", "-ec", script], cwd=network.root, check=True)


def test(network, is_control):
    save, restore = "cp -a operator copy", "rm -r operator; cp -a copy operator"
    if "--overwrite" in sys.argv:
        restore = "cp -a copy/. operator"
    elif "--image" in sys.argv:
        run_shell(network, "mkdir operator; truncate -s 512M disk; mkfs.ext4 -q disk; mount -o loop disk operator")
        save, restore = "sync -f operator; cp disk copy", "umount operator; mount -o loop copy operator"
    network.create()
    leaked, valid = network.invite("leaked"), network.invite("valid")
    network.service.send_signal(signal.SIGSTOP)
    run_shell(network, save)
    network.stop_service(signal.SIGKILL)
    log(network.run_operator("revoke", "leaked", check=False).stderr)
    if not is_control:
        run_shell(network, restore)
        if "--image" in sys.argv:
            network.write_file("boot_id", f"{uuid.uuid4()}\n")
            run_shell(network, "mount --bind boot_id /proc/sys/kernel/random/boot_id")  # The mount namespace is private.
    network.start_service()
    network.wait_until_settled()
    warnings = list_warning_codes(network.get_health())
    result = network.create_desk("leaked").join(leaked, "--relay", "no", check=False)
    log(result.stdout + result.stderr)
    if result.returncode == 0:
        return True, f"the cancelled invitation admitted a desk; the service warned {warnings}"
    if not is_control:
        network.run_operator("revoke", "leaked")
        network.run_operator("readmit", "--invitations")
    exit_codes = [network.create_desk("desk").join(text, "--relay", "no", check=False).returncode for text in (leaked, valid)]
    return exit_codes != [1, 0], f"the cancelled and the valid invitation exit with {exit_codes}; the service warned {warnings}"


run_test(test)
