"""A small network in new namespaces in which the last member is mock_member.

TREECAST_SOURCE names the source tree against which mock_member is built. The tree is not changed.
"""
import base64
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.error
import urllib.request

NAMESPACE_VARIABLE = "TREECAST_TEST_NAMESPACE"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    """The test could not reach the state in which it checks the behavior."""


def wait_until(condition, timeout_s, interval_s=0.25):
    """Return the first true result of condition, or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            result = condition()
        except OSError:
            result = None
        if result or time.monotonic() >= deadline:
            return result or None
        time.sleep(interval_s)


def require_value(value, description):
    if not value:
        raise SetupError(description)
    return value


class Node:
    def __init__(self, entry):
        self.index, self.pid, self.config = entry["index"], entry["pid"], entry["config"]
        self.api_url, self.api_token = entry["api_url"], entry["api_token"]
        self.log = entry["log"]
        self.entries, self.cursor = [], ""

    def call_api(self, path, body=None, timeout_s=10):
        request = urllib.request.Request(self.api_url + path, body, {"Authorization": "Bearer " + self.api_token})
        try:
            with OPENER.open(request, timeout=timeout_s) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def get_status(self):
        return self.call_api("/v1/status")[1]

    def list_warnings(self):
        return [warning["code"] for warning in self.get_status()["warnings"] if warning["code"] not in ("network_too_small", "too_few_relays")]

    def submit_tip(self, text, timeout_s=40, parameters=""):
        """Return the HTTP status and the body of the answer."""
        return self.call_api(f"/v1/broadcasts?timeout={timeout_s}s{parameters}", text.encode(), timeout_s + 10)

    def read_entries(self):
        """Return all entries that the node has delivered."""
        while True:
            page = self.call_api("/v1/messages?limit=10000" + (f"&after={self.cursor}" if self.cursor else ""))[1]
            if not page["messages"]:
                return self.entries
            self.entries += page["messages"]
            self.cursor = page["next_cursor"]

    def has_delivered(self, message_id):
        return any(entry.get("id") == message_id for entry in self.read_entries())

    def has_payload(self, text):
        encoded = base64.b64encode(text.encode()).decode()
        return any(entry.get("payload") == encoded for entry in self.read_entries())


class Network:
    def __init__(self, binary_directory, directory):
        self.program, self.directory = os.path.join(binary_directory, "treecast"), directory
        self.processes, self.nodes, self.mock, self.mock_node = [], [], None, None
        self.mock_events, self.linked_peers = queue.Queue(), set()

    def start_process(self, arguments, **options):
        process = subprocess.Popen(arguments, **options)
        self.processes.append(process)
        return process

    def build_mock(self):
        source = os.path.abspath(require_value(os.environ.get("TREECAST_SOURCE"), "TREECAST_SOURCE is not set"))
        mock_source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "_mock_member")
        overlay_path, program = os.path.join(self.directory, "overlay.json"), os.path.join(self.directory, "mock_member")
        with open(overlay_path, "w") as overlay:
            json.dump({"Replace": {
                os.path.join(source, "cmd", "mock_member", name): os.path.join(mock_source, name)
                for name in os.listdir(mock_source)
            }}, overlay)
        subprocess.run(["go", "build", "-overlay", overlay_path, "-o", program, "./cmd/mock_member"], cwd=source, check=True)
        return program

    def run_devnet_command(self, member_count, *flags):
        data_directory = os.path.join(self.directory, "devnet")
        process = self.start_process(
            [self.program, "devnet", "--data-dir", data_directory, "--nodes", str(member_count), *flags],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        manifest_path = os.path.join(data_directory, "devnet.json")
        require_value(wait_until(lambda: os.path.exists(manifest_path), 60), "the devnet was not ready after 60 s")
        with open(manifest_path) as manifest:
            *self.nodes, self.mock_node = [Node(entry) for entry in json.load(manifest)["nodes"]]
        os.remove(manifest_path)
        return process

    def start_devnet(self, member_count, *flags):
        """Start member_count members. self.nodes are the honest ones."""
        self.run_devnet_command(member_count, *flags)
        self.start_mock()

    def start_operator_network(self, relay_choices):
        """Start an operator and one desk per value of join's --relay. self.nodes are all desks but the last."""
        def run_command(*arguments):
            return subprocess.run([self.program, *arguments], capture_output=True, text=True, check=True).stdout
        state_flag = "--state-dir=" + os.path.join(self.directory, "operator")
        run_command("operator", "init", state_flag, "--address", "127.0.0.1:7410")
        self.start_process([self.program, "operator", "serve", state_flag, "--activation-delay=5s", "--canary-interval=0"],
                           stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        require_value(wait_until(lambda: socket.create_connection(("127.0.0.1", 7411)).close() is None, 10), "no join service")
        desks = []
        for number, relay_choice in enumerate(relay_choices):
            config_path = os.path.join(self.directory, f"desk-{number}", "node.toml")
            invitation = run_command("operator", "invite", state_flag, f"desk-{number}").strip()
            run_command("join", "--config", config_path, "--relay", relay_choice, "--port", str(7500 + 2 * number), invitation)
            with open(config_path, "rb") as config:
                settings = tomllib.load(config)
            desks.append(Node({"index": number, "pid": 0, "config": config_path, "log": config_path + ".log",
                               "api_url": "http://" + settings["api_address"], "api_token": settings["api_token"]}))
        for desk in desks:
            self.start_node(desk)
        require_value(wait_until(lambda: all(desk.get_status().get("member_count") == len(desks) + 1 for desk in desks), 80),
                      "no roster listed all desks after 80 s")
        self.wait_until_ready(desks)
        for desk in desks:
            desk.index = desk.get_status()["index"]
        *self.nodes, self.mock_node = desks
        self.start_mock()

    def start_mock(self):
        mock_program = self.build_mock()
        self.stop_node(self.mock_node)
        self.mock = self.start_process(
            [mock_program, self.mock_node.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
            env={**os.environ, "GOMAXPROCS": "2"})
        threading.Thread(target=self.read_mock_events, daemon=True).start()
        self.wait_for_mock_links()

    def read_mock_events(self):
        for line in self.mock.stdout:
            name, *values = line.split()
            if name == "link_up":
                self.linked_peers.add(int(values[0]))
            elif name == "link_down":
                self.linked_peers.discard(int(values[0]))
            else:
                self.mock_events.put((name, values))

    def wait_for_mock_links(self):
        require_value(wait_until(lambda: {node.index for node in self.nodes} <= self.linked_peers, 30),
                      "mock_member lacks links after 30 s")

    def send_mock_command(self, *fields):
        print(*fields, file=self.mock.stdin, flush=True)

    def stop_mock(self):
        self.mock.kill()
        self.mock.wait()

    def stop_node(self, node):
        def has_exited():
            for process in self.processes:
                process.poll()
            return not os.path.exists(f"/proc/{node.pid}")
        os.kill(node.pid, signal.SIGTERM)
        require_value(wait_until(has_exited, 20, 0.05), f"node {node.index} did not stop within 20 s")

    def start_node(self, node):
        with open(node.log, "a") as log:
            node.pid = self.start_process([self.program, "node", "--config", node.config], stdout=log, stderr=log).pid

    def wait_until_ready(self, nodes, timeout_s=60):
        require_value(wait_until(lambda: all(node.get_status()["ready"] for node in nodes), timeout_s),
                      f"nodes {[node.index for node in nodes]} were not ready after {timeout_s} s")

    def stop_processes(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()


def run_test(test):
    """Run test(network, is_control), which returns (shows_bug, summary), and exit."""
    arguments = [argument for argument in sys.argv[1:] if argument != "--control"]
    if len(arguments) != 1:
        print(f"usage: {sys.argv[0]} BINARY_DIRECTORY [--control]")
        sys.exit(2)
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", *user_flags, "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    network = Network(os.path.abspath(arguments[0]), tempfile.mkdtemp(prefix="treecast-peers-"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        shows_bug, summary = test(network, "--control" in sys.argv)
        exit_code, last_line = (1, "BUG: " + summary) if shows_bug else (0, "OK: " + summary)
    except Exception as error:
        traceback.print_exc()
        exit_code, last_line = 2, f"SETUP FAILED: {error}"
    finally:
        network.stop_processes()
        shutil.rmtree(network.directory, ignore_errors=True)
    print(last_line)
    sys.exit(exit_code)
