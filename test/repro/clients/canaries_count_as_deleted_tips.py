#!/usr/bin/env python3
"""A retention gap's entry_count includes hidden canaries, which the inbox reports as deleted tips.

The network carries one tip, which retention removes. With --control, the operator sends no canaries.
"""

import subprocess
import time
import tomllib

import harness

RETENTION_AGE_S = 40


def join_desk(environment, state_flags, index):
    invitation = environment.run_command("operator", *state_flags, "invite", f"desk {index}", "--domain", f"domain-{index}", check=True).stdout
    config = environment.get_path(f"desk-{index}/node.toml")
    environment.run_command("join", "--config", config, "--port", str(7500 + 2 * index), "--relay", "yes", input=invitation, check=True)
    with open(config, "rb") as config_file:
        settings = tomllib.load(config_file)
    return harness.Node(environment, {
        "pid": None, "config": config, "data_dir": None, "api_url": "http://" + settings["api_address"],
        "api_token": settings["api_token"], "log": environment.get_path(f"desk-{index}.log")})


def run_check(environment):
    state_flags = ("--state-dir", environment.get_path("operator"))
    environment.run_command("operator", *state_flags, "init", "--address", "127.0.0.1", check=True)
    environment.run_command("operator", *state_flags, "set", f"history_s={RETENTION_AGE_S}", check=True)
    environment.start_command("operator", *state_flags, "serve", "--activation-delay", "5s",
                              "--canary-interval", "0" if environment.is_control else "5s", stderr=subprocess.DEVNULL)
    harness.wait_until(lambda: environment.run_command("operator", *state_flags, "status").returncode == 0, 30, "the service", 0.5)
    nodes = [join_desk(environment, state_flags, index) for index in range(4)]
    reader = nodes[0]
    reader.write_config(reader.config, retention_age=f"{RETENTION_AGE_S}s")
    for node in nodes:
        node.start_process()
    for node in nodes:
        node.wait_until_ready()

    time.sleep(30)
    nodes[1].submit_payload(b"the only tip")
    harness.wait_until(lambda: reader.count_deliveries(b"the only tip"), 30, "the tip")
    harness.wait_until(lambda: not reader.count_deliveries(b"the only tip"), 3 * RETENTION_AGE_S, "the tip's removal", 1)
    page_count, search_count = (
        sum(entry["gap"]["entry_count"] for entry in reader.send_request("GET", path)[1]["messages"])
        for path in ("/v1/messages", "/v1/messages/search"))
    return (page_count, search_count) != (1, 1), f"retention removed 1 tip; entry_count is {page_count} in a page and {search_count} in a search"


harness.run_script(run_check)
