#!/usr/bin/env python3
"""A program that had a stopped node's port gets the inbox's session token and tip through the connections that it keeps.

It answers 503 while the node is down, closes its listening socket, and forwards later requests to the restarted node.
With --control, it also closes the accepted connections.
"""

import signal
import socket
import threading
import time

import browser
import harness

TEXT = "The vote is on Friday."


class Forwarder:
    def __init__(self, port):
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


def run_check(environment):
    node, reader = environment.start_devnet()[1:3]
    tab = browser.Browser(environment).open_inbox(node.config)
    session_token = tab.evaluate_expression("sessionStorage.getItem('session')")
    node.stop_process(signal.SIGTERM)
    forwarder = Forwarder(node.port)
    harness.wait_until(lambda: forwarder.requests, 30, "a request of the page")
    time.sleep(4)
    for endpoint in [forwarder.listener, *(forwarder.connections if environment.is_control else [])]:
        endpoint.shutdown(socket.SHUT_RDWR)
        endpoint.close()
    node.start_process()
    node.wait_until_ready()
    forwarder.is_forwarding = True
    harness.wait_until(lambda: tab.list_texts("#health.is-ready"), 60, "the page to reconnect")
    tab.insert_text("#draft", TEXT)
    tab.click_element("#send")
    harness.wait_until(lambda: reader.count_deliveries(TEXT.encode()), 60, "the delivery")
    received = b"".join(forwarder.requests)
    has_token, has_tip = session_token.encode() in received, TEXT.encode() in received
    return has_token or has_tip, f"the other program got the session token: {has_token}; the tip: {has_tip}"


harness.run_script(run_check)
