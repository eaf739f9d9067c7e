#!/usr/bin/env python3
"""While a node waits for its new key, the inbox's search says that no stored tip matches, although one does.

A relay joins again with --port, because another program has taken its port. In the control the old port stays free.
"""

import os
import subprocess
import time

import browser
from harness import log, occupy_port, require, run_test, wait_until

TEXT = "The harbor vote is on Friday."


class BrowserEnvironment:
    """Adapts a Network to browser.Browser."""

    def __init__(self, network):
        self.network = network

    def get_path(self, name):
        return os.path.join(self.network.root, name)

    def start_process(self, arguments, **options):
        self.network.processes.append(subprocess.Popen(arguments, **options))
        return self.network.processes[-1]


def test(network, is_control):
    network.create()
    network.stop_service()
    network.activation_delay = "25s"
    network.start_service()
    network.wait_until_settled()
    desk, sender = network.desks[:2]
    require(lambda: sender.send_tip(TEXT)[0] == 201, 60, "the tip is accepted")
    link = network.run_command("inbox", "--no-browser", "--config", desk.config_file).stdout.strip()
    tab = browser.Browser(BrowserEnvironment(network)).open_tab(link)

    def is_tip_listed():
        return any(TEXT in text for text in tab.list_texts("#tips li"))

    require(is_tip_listed, 60, "the page lists the tip")
    desk.stop()
    with occupy_port(9100 if is_control else desk.port):
        invitation = network.run_operator("rotate", desk.name).stdout.strip()
        network.run_command("join", "--config", desk.config_file, "--port", "9000", invitation)
        desk.start()
        require(desk.get_status, 20, "the node answers")
        log(f"the warnings are {desk.list_warnings()}")
        tab.insert_text("#search-text", "harbor")
        tab.evaluate_expression("document.getElementById('search-form').requestSubmit()")
        time.sleep(5)
        require(lambda: desk.is_ready() and "key_pending" not in desk.list_warnings(), 120, "the new key is in force")
    is_listed = bool(wait_until(is_tip_listed, 15))
    return not is_listed, (f"the node stores {desk.list_payloads()}; the search lists the tip: {is_listed}; "
                           f"the page says {tab.list_texts('#health, #feed-progress')}")


run_test(test)
