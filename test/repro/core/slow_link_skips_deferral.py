#!/usr/bin/env python3
"""P4, E13: among 1,000 members, a desk that returns with the warning delay_too_high sends its waiting tip without a deferral.

Each sender stores a tip, is down for 8 hours, and returns with a UDP round trip of DELAY_S for SLOW_DURATION_S.
A deferral is uniform within 7.2 hours, so 0.2% of the tips may leave within OBSERVATION_S. --control adds no delay.
"""
import queue
import signal
import socket
import struct
import subprocess
import threading
import time

from clocks import HOUR, compute_offset, restart_with_offset, start_with_offset
from harness import BASE_GROUP_ID, list_ids, log, map_in_parallel, require, run_script, stop_nodes, wait_until
from withheld_tip_fails_before_expiry import MEMBER_COUNT, RELAY_COUNT, SENDER_COUNT, add_idle_members

ACTIVE_SENDER_COUNT, DELAY_S, SLOW_DURATION_S, OBSERVATION_S = 8, 0.96, 25, 60
NETLINK_NETFILTER, NFQNL_MSG_PACKET, NFQNL_MSG_VERDICT, NFQNL_MSG_CONFIG = 12, 0x300, 0x301, 0x302


class DelayQueue:
    """Holds each UDP datagram of nodes for delay_s, with NFQUEUE."""

    def __init__(self, nodes, delay_s):
        self.delay_s, self.packets = delay_s, queue.SimpleQueue()
        self.netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
        self.netlink.setsockopt(270, 5, 1)  # NETLINK_NO_ENOBUFS
        self.netlink.bind((0, 0))
        self.send_message(NFQNL_MSG_CONFIG, 1, struct.pack(">BxH", 1, socket.AF_INET))  # bind to queue 1
        self.send_message(NFQNL_MSG_CONFIG, 2, struct.pack(">IB3x", 0, 1))  # copy only metadata
        self.send_message(NFQNL_MSG_CONFIG, 3, struct.pack(">I", 65536))  # maximum queue length
        for function in (self.read_packets, self.release_packets):
            threading.Thread(target=function, daemon=True).start()
        for node in nodes:
            subprocess.run(["iptables", "-A", "OUTPUT", "-p", "udp", "-m", "owner", "--gid-owner", str(BASE_GROUP_ID + node.index),
                            "-j", "NFQUEUE", "--queue-num", "1"], check=True)

    def send_message(self, message_type, attribute_type, value):
        body = struct.pack(">BBH", 0, 0, 1) + struct.pack("HH", 4 + len(value), attribute_type) + value
        self.netlink.send(struct.pack("IHHII", 16 + len(body), message_type, 1, 0, 0) + body)

    def read_packets(self):
        while data := self.netlink.recv(65536):
            if struct.unpack_from("H", data, 4)[0] == NFQNL_MSG_PACKET:
                self.packets.put((time.monotonic() + self.delay_s, data[24:28]))

    def release_packets(self):
        for due_time, packet_id in iter(self.packets.get, None):
            if (remaining_s := due_time - time.monotonic()) > 0:
                time.sleep(remaining_s)
            self.send_message(NFQNL_MSG_VERDICT, 2, struct.pack(">I", 1) + packet_id)


def create_network(network):
    """Return the relays and the senders of a roster with MEMBER_COUNT members. All nodes are stopped."""
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    relays = [network.join_desk(True) for _ in range(RELAY_COUNT)]
    network.start_nodes(relays)
    add_idle_members(network)
    senders = [network.join_desk(False) for _ in range(SENDER_COUNT)]
    network.nodes = relays + senders
    network.start_nodes(senders)
    require(wait_until(lambda: all(node.get_status().get("member_count") == MEMBER_COUNT for node in network.nodes), 120),
            "the last roster is not in force")
    network.appoint_directories(relays)
    service.terminate()
    service.wait(60)
    stop_nodes(network.nodes)
    return relays, senders


def store_tip_and_crash(sender):
    tip_id = sender.store_broadcast(f"the tip of desk {sender.index}".encode())
    sender.stop(signal.SIGKILL)
    return sender, tip_id


def run_outage(relays, senders, is_control):
    senders, offset = senders[:ACTIVE_SENDER_COUNT], compute_offset(0)
    restart_with_offset(relays + senders, offset)
    tips = map_in_parallel(store_tip_and_crash, senders)
    time.sleep(10)
    tips = [tip for tip in tips if tip[1] not in list_ids(relays[0].read_entries())]
    require(len(tips) >= 3, f"only {len(tips)} tips are unsent")
    offset += 8 * HOUR
    restart_with_offset(relays, offset)
    delay_queue = DelayQueue(senders, 0 if is_control else DELAY_S)
    for sender in senders:
        start_with_offset(sender, offset)
    time.sleep(SLOW_DURATION_S)
    log(f"warnings during the delay: {[sender.list_warnings() for sender, _ in tips]}")
    delay_queue.delay_s, recovery_time, arrival_delays = 0, time.monotonic(), {}

    def record_arrivals():
        for tip_id in set(list_ids(relays[0].read_entries())) & {tip_id for _, tip_id in tips}:
            arrival_delays.setdefault(tip_id, round(time.monotonic() - recovery_time))
        return len(arrival_delays) == len(tips)

    wait_until(record_arrivals, OBSERVATION_S)
    deferred_count = sum("broadcast_deferred" in sender.list_warnings() for sender, _ in tips)
    return len(arrival_delays) >= 2, (f"{len(arrival_delays)} of {len(tips)} tips arrived, {sorted(arrival_delays.values())} s after the "
                                      f"delay ended; {deferred_count} desks warn broadcast_deferred")


if __name__ == "__main__":
    run_script(lambda network, is_control: run_outage(*create_network(network), is_control))
