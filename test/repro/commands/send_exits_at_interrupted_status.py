#!/usr/bin/env python3
"""C2: `send` exits with 1 instead of waiting if the node restarts during its first request.

The node stalls, `send` connects, and the node is killed and restarted. The control resumes the node instead.
"""

import signal
import subprocess
import time

from harness import run_test


def test(network, is_control):
    network.create(4)
    desk = network.desks[0]
    desk.process.send_signal(signal.SIGSTOP)
    command = subprocess.Popen([network.binary, "send", "--config", desk.config_file, "tip"],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    network.processes.append(command)
    time.sleep(3)
    if is_control:
        desk.process.send_signal(signal.SIGCONT)
    else:
        desk.stop(signal.SIGKILL)
        desk.start()
    output = command.communicate(timeout=150)[0]
    return command.returncode not in (0, 75), f"send exited with {command.returncode}: {output.splitlines()[-1]}"


run_test(test)
