#!/usr/bin/env python3
"""D8: a renewed tip states its failed, undelivered predecessor as final, so readers get sequences 1 and 3 without a gap.

Part 2 expires undelivered. Over 24 hours later the desk stores part 3, and is suspended for 2 hours before it is sent.
With --control, part 3 is submitted after that suspension, and so is not renewed.

A suspension is SIGSTOP with an advance of CLOCK_REALTIME and CLOCK_BOOTTIME. A seccomp filter supplies the latter to the sender.
"""
import ctypes
import fcntl
import signal
import struct
import threading
import time

from clocks import HOUR, LIBC, compute_offset, restart_with_offset, set_clock_offset, start_with_offset
from harness import BASE_GROUP_ID, list_gaps, list_ids, log, require, run_nft, run_script, wait_until

SYS_CLOCK_GETTIME, SYS_SECCOMP, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER = 228, 317, 1, 8
SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV = 32
SECCOMP_RET_USER_NOTIF, SECCOMP_RET_ALLOW = 0x7FC00000, 0x7FFF0000
SECCOMP_IOCTL_NOTIF_RECV, SECCOMP_IOCTL_NOTIF_SEND = 0xC0502100, 0xC0182101
# A node drops old keys after 1,024 clock samples, at about 6 per second.
SETTLE_SECONDS = 210


class UptimeClock:
    """Starts node with a CLOCK_BOOTTIME that is offset_seconds ahead."""

    def __init__(self, node, wall_offset_seconds):
        self.offset_seconds = 0
        starter = threading.Thread(target=self.start_node, args=(node, wall_offset_seconds))
        starter.start()
        require(wait_until(lambda: hasattr(self, "listener"), 10, 0.01) and self.listener >= 0, "seccomp gave no listener")
        threading.Thread(target=self.answer_calls, daemon=True).start()
        starter.join()

    def start_node(self, node, wall_offset_seconds):
        """Install the filter in the calling thread, from which only node inherits it."""
        instructions = [(0x20, 0, 0, 0), (0x15, 0, 3, SYS_CLOCK_GETTIME), (0x20, 0, 0, 16), (0x15, 0, 1, time.CLOCK_BOOTTIME),
                        (0x06, 0, 0, SECCOMP_RET_USER_NOTIF), (0x06, 0, 0, SECCOMP_RET_ALLOW)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
        self.listener = LIBC.syscall(SYS_SECCOMP, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV,
                                     struct.pack("HP", len(instructions), ctypes.addressof(code)))
        start_with_offset(node, wall_offset_seconds)

    def answer_calls(self):
        while True:
            notification = bytearray(80)
            try:
                fcntl.ioctl(self.listener, SECCOMP_IOCTL_NOTIF_RECV, notification)
                call_id, thread_id, address = struct.unpack_from("<QI28xQ", notification)
                seconds, nanoseconds = divmod(time.clock_gettime_ns(time.CLOCK_BOOTTIME), 10**9)
                with open(f"/proc/{thread_id}/mem", "r+b", buffering=0) as memory:
                    memory.seek(address)
                    memory.write(struct.pack("qq", seconds + self.offset_seconds, nanoseconds))
                fcntl.ioctl(self.listener, SECCOMP_IOCTL_NOTIF_SEND, struct.pack("QqiI", call_id, 0, 0, 0))
            except OSError:
                time.sleep(0.001)  # A signal has interrupted the call, or the process has exited.


def drop_cells(sender):
    run_nft("table inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")


def describe_entries(entries):
    return [f"{entry['gap']['kind']} gap" if "gap" in entry else entry["sequence"] for entry in entries]


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    network.run_command("operator", "set", "renewable_messages=1")  # the default from 1,000 members on
    relays = [network.join_desk(True, retention_age="100h") for _ in range(9)]
    sender = network.join_desk(False, retention_age="100h")
    network.start_nodes(network.nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 11 for node in network.nodes), 60), "the last roster is not in force")
    service.terminate()
    service.wait(60)
    sender.stop()
    offset = compute_offset(0)
    restart_with_offset(relays, offset)
    uptime_clock = UptimeClock(sender, offset)
    network.wait_until_ready([sender])

    def suspend_sender(until_hour, wait_seconds=0):
        sender.process.send_signal(signal.SIGSTOP)
        restart_with_offset(relays, offset + until_hour * HOUR)
        time.sleep(wait_seconds)
        set_clock_offset(sender, offset + until_hour * HOUR)
        uptime_clock.offset_seconds = until_hour * HOUR
        sender.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        network.wait_until_ready([sender])
        log(f"hour {until_hour}: the state of part 2 is {sender.get_state(second_id)}")

    sender.broadcast(b"part 1", channel="story")
    drop_cells(sender)
    second_id = sender.store_broadcast(b"part 2", channel="story")
    suspend_sender(14)
    suspend_sender(27)
    require(wait_until(lambda: sender.get_state(second_id) == "failed", 20), "part 2 did not fail")
    suspend_sender(41)
    suspend_sender(55)
    suspend_sender(73)  # Part 2 was renewed for hour 14, whose keys last until hour 71.
    if not is_control:
        third_id = sender.store_broadcast(b"part 3", channel="story")
    suspend_sender(75, SETTLE_SECONDS)
    time.sleep(10)  # A burst that began before the suspension still carries the first version.
    network.heal_partition()
    if is_control:
        third_id = sender.store_broadcast(b"part 3", channel="story")
    require(wait_until(lambda: sender.get_state(third_id) == "accepted", 90), "part 3 was not accepted")
    require(wait_until(lambda: all(third_id in list_ids(node.read_entries()) for node in relays), 30), "a relay lacks part 3")
    logs = [node.read_entries() for node in relays]
    silent_count = sum(second_id not in list_ids(entries) and not list_gaps(entries) for entries in logs)
    return silent_count > 0, f"{silent_count} of {len(relays)} relays have neither part 2 nor a gap; the first has {describe_entries(logs[0])}"


run_script(run_scenario)
