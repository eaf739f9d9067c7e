#!/usr/bin/env python3
"""C12: Ctrl+Z restores a sent tip if the user cleared the form before the node confirmed the tip.

The desk's syncs hang until the page shows "Outcome unknown" and unlocks the form. The user deletes the text,
and the disk recovers. With --control, the disk recovers before the user clears the form. Needs chromium and strace.
"""

import json
import os
import re
import signal
import subprocess
import time

from harness import SetupError, log, require, run_test, stop_process

TIP_TEXT = "The minister signed it on Friday."
CONTROL_MODIFIER = 2


class Browser:
    """Drives one tab of a headless Chromium through the DevTools pipe."""

    def __init__(self, network):
        self.process = subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", "--headless", "--no-sandbox", "--disable-gpu", "--window-size=1280,900",
             "--disable-background-networking", "--remote-debugging-pipe", "--user-data-dir=" + os.path.join(network.root, "profile")],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        network.processes.append(self.process)
        self.request_id, self.session = 0, {}

    def call_method(self, method, **parameters):
        self.request_id += 1
        self.process.stdin.write(json.dumps({"id": self.request_id, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            response = json.loads(b"".join(iter(lambda: self.process.stdout.read(1) or b"\0", b"\0")))
            if response.get("id") == self.request_id:
                if "error" in response:
                    raise SetupError(f"{method} failed: {response['error']}")
                return response["result"]

    def open_inbox(self, desk):
        output = desk.network.run_command("inbox", "--no-browser", "--config", desk.config_file)
        self.session = {}
        target = self.call_method("Target.createTarget", url="about:blank", newWindow=True)
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)
        self.call_method("Page.navigate", url=re.search(r"http://\S+", output.stdout + output.stderr).group())
        require(lambda: self.evaluate_script("document.querySelector('main')?.hidden === false"), 40, "the inbox is open")

    def evaluate_script(self, expression):
        return self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)["result"].get("value")

    def press_key(self, key, key_code, modifiers=0):
        for event_type in ("rawKeyDown", "keyUp"):
            self.call_method("Input.dispatchKeyEvent", type=event_type, key=key, windowsVirtualKeyCode=key_code, modifiers=modifiers)

    def send_tip(self, text):
        self.evaluate_script("document.getElementById('draft').focus()")
        self.call_method("Input.insertText", text=text)
        self.evaluate_script("document.getElementById('send').click()")

    def clear_draft(self):
        self.evaluate_script("document.getElementById('draft').focus()")
        self.press_key("a", 65, CONTROL_MODIFIER)
        self.press_key("Backspace", 8)

    def get_draft(self):
        return self.evaluate_script("document.getElementById('draft').value")

    def list_states(self):
        return self.evaluate_script("[...document.querySelectorAll('#outcomes li')].map((item) => item.dataset.state)")


def test(network, is_control):
    network.create()
    desk = network.admit_desk("sender", relay="no")
    network.wait_until_settled()
    browser = Browser(network)
    browser.open_inbox(desk)
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(desk.process.pid), "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=90s"])
    network.processes.append(tracer)
    time.sleep(1)
    browser.send_tip(TIP_TEXT)
    require(lambda: browser.list_states() == ["unknown"], 80, "the outcome is unknown")
    if not is_control:
        browser.clear_draft()
    stop_process(tracer, signal.SIGKILL)
    require(lambda: browser.list_states() == ["accepted"], 60, "the tip is accepted")
    log("the tip is accepted")
    if is_control:
        browser.clear_draft()
    require(lambda: browser.list_states() == [] and browser.get_draft() == "", 130, "the outcome has expired and the form is empty")
    drafts = set()
    for key in "zzzzyyyy":
        browser.press_key(key, ord(key.upper()), CONTROL_MODIFIER)
        drafts.add(browser.get_draft())
    return TIP_TEXT in drafts, f"2 minutes after the acceptance, undo and redo in the empty form gave {sorted(drafts)}"


if __name__ == "__main__":
    run_test(test)
