#!/usr/bin/env python3
"""A program that had a stopped node's port gets the inbox's session token and tip through the connections that it keeps.

While the node is down, it holds the requests, or at a second node answers 503. It then closes its listening socket,
and forwards requests to the restarted node. With --control, it also closes the accepted connections.
"""

import signal
import socket
import threading
import time

import browser
import harness

TEXT = "The vote is on Friday."


class Forwarder:
    def __init__(self, port, is_holding):
        self.is_holding = is_holding
        self.port, self.is_forwarding, self.connections, self.requests = port, False, [], []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        try:
            while True:
                self.connections.append(self.listener.accept()[0])
                threading.Thread(target=self.serve_connection, args=self.connections[-1:], daemon=True).start()
        except OSError:
            pass

    def serve_connection(self, client_socket):
        node_socket = None
        try:
            while data := client_socket.recv(65536):
                self.requests.append(data)
                while self.is_holding and not self.is_forwarding:
                    time.sleep(0.01)
                if not self.is_forwarding:
                    client_socket.sendall(b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n")
                    continue
                if not node_socket:
                    node_socket = socket.create_connection(("127.0.0.1", self.port))
                    threading.Thread(target=copy_bytes, args=(node_socket, client_socket), daemon=True).start()
                node_socket.sendall(data)
        except OSError:
            pass


def copy_bytes(source, destination):
    try:
        while data := source.recv(65536):
            destination.sendall(data)
    except OSError:
        pass


def list_leaks(environment, chromium, node, reader, is_holding):
    tab = chromium.open_inbox(node.config)
    earlier_count = reader.count_deliveries(TEXT.encode())
    session_token = tab.evaluate_expression("sessionStorage.getItem('session')")
    node.stop_process(signal.SIGTERM)
    forwarder = Forwarder(node.port, is_holding)
    harness.wait_until(lambda: forwarder.requests, 30, "a request of the page")
    time.sleep(4)
    for endpoint in [forwarder.listener, *(forwarder.connections if environment.is_control else [])]:
        endpoint.shutdown(socket.SHUT_RDWR)
        endpoint.close()
    node.start_process()
    harness.wait_until(node.get_status, 30, "the node's API")
    forwarder.is_forwarding = True
    node.wait_until_ready()
    harness.wait_until(lambda: tab.list_texts("#health.is-ready"), 60, "the page to reconnect")
    request_count = len(forwarder.requests)
    tab.insert_text("#draft", TEXT)
    tab.click_element("#send")
    harness.wait_until(lambda: reader.count_deliveries(TEXT.encode()) > earlier_count, 60, "the delivery")
    received = b"".join(forwarder.requests)
    print(f"is_holding={is_holding}: the other program has read {len(forwarder.requests) - request_count} times since the tip was typed")
    return [name for name, secret in [("the session token", session_token), ("the tip", TEXT)] if secret.encode() in received]


def run_check(environment):
    nodes, chromium = environment.start_devnet(), browser.Browser(environment)
    leaks = list_leaks(environment, chromium, nodes[1], nodes[2], True) or list_leaks(environment, chromium, nodes[3], nodes[2], False)
    return bool(leaks), f"the other program got {' and '.join(leaks) or 'neither the session token nor the tip'}"


harness.run_script(run_check)
