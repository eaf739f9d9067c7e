"""Drives headless Chromium through its DevTools pipe, for the scripts of the web inbox."""

import json
import os
import select
import shutil
import subprocess

import harness

RESPONSE_TIMEOUT_S = 120
CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
                  "--disable-component-update", "--disable-sync", "--remote-debugging-pipe", "--window-size=1280,900"]


class Browser:
    """One Chromium process with an empty profile."""

    def __init__(self, environment):
        program = shutil.which("chromium") or shutil.which("google-chrome")
        if not program:
            raise harness.SetupError("neither chromium nor google-chrome is on the PATH")
        flags = [*CHROMIUM_FLAGS, "--user-data-dir=" + environment.get_path("profile")]
        if os.geteuid() == 0:
            flags.append("--no-sandbox")
        # Chromium reads commands from descriptor 3 and writes responses to descriptor 4.
        self.process = environment.start_process(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null', "sh", program, *flags, "about:blank"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        self.environment, self.command_count, self.unread_bytes = environment, 0, b""

    def send_command(self, method, session_id=None, **parameters):
        self.command_count += 1
        command = {"id": self.command_count, "method": method, "params": parameters}
        if session_id:
            command["sessionId"] = session_id
        self.process.stdin.write(json.dumps(command).encode() + b"\0")
        while True:
            while b"\0" not in self.unread_bytes:
                is_readable = select.select([self.process.stdout], [], [], RESPONSE_TIMEOUT_S)[0]
                if not is_readable or not (data := self.process.stdout.read(65536)):
                    raise harness.SetupError(f"Chromium did not respond to {method}")
                self.unread_bytes += data
            encoded, _, self.unread_bytes = self.unread_bytes.partition(b"\0")
            response = json.loads(encoded)
            if response.get("id") == self.command_count:
                if "error" in response:
                    raise harness.SetupError(f"{method} failed: {response['error']}")
                return response["result"]

    def open_tab(self, url):
        tab = Tab(self, self.send_command("Target.createTarget", url="about:blank")["targetId"])
        tab.send_command("Page.navigate", url=url)
        return tab

    def open_inbox(self, config):
        """Open the link that `treecast inbox` prints, and return the tab once it has signed in."""
        link = self.environment.run_command("inbox", "--no-browser", "--config", config, check=True, text=True).stdout.strip()
        tab = self.open_tab(link)
        harness.wait_until(lambda: tab.list_texts("#health.is-ready"), 60, "the page to connect")
        return tab


class Tab:
    """One page of a Browser."""

    def __init__(self, browser, target_id):
        self.browser = browser
        self.session_id = browser.send_command("Target.attachToTarget", targetId=target_id, flatten=True)["sessionId"]

    def send_command(self, method, **parameters):
        return self.browser.send_command(method, self.session_id, **parameters)

    def evaluate_expression(self, expression):
        result = self.send_command("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True)
        if "exceptionDetails" in result:
            raise harness.SetupError(f"{expression!r} failed: {result['exceptionDetails']}")
        return result["result"].get("value")

    def label_requests(self):
        """Repeat the method and target of each encrypted request in a header, so that a proxy can select it."""
        self.evaluate_expression("""{
            const [labelByNonce, realFetch, realEncrypt] = [new Map(), fetch, crypto.subtle.encrypt.bind(crypto.subtle)];
            crypto.subtle.encrypt = (algorithm, key, plaintext) => {
                const head = JSON.parse(new TextDecoder().decode(plaintext).split('\\n')[0]);
                labelByNonce.set(String(algorithm.iv), `${head.method} ${head.target}`);
                return realEncrypt(algorithm, key, plaintext);
            };
            window.fetch = (url, options) => realFetch(url, {
                ...options, headers: {...options.headers, 'Test-Request': labelByNonce.get(String(options.body?.slice(0, 12)))}});
        }""")

    def list_texts(self, selector):
        """Return the text of each displayed element that matches selector."""
        return self.evaluate_expression(f"[...document.querySelectorAll({json.dumps(selector)})]"
                                        ".filter((element) => element.checkVisibility()).map((element) => element.textContent)")

    def click_element(self, selector):
        x, y = self.evaluate_expression(f"""{{
            const element = document.querySelector({json.dumps(selector)});
            element.scrollIntoView({{block: 'nearest'}});
            const box = element.getBoundingClientRect();
            [box.x + box.width / 2, box.y + box.height / 2];
        }}""")
        for event_type in ("mousePressed", "mouseReleased"):
            self.send_command("Input.dispatchMouseEvent", type=event_type, x=x, y=y, button="left", clickCount=1)

    def insert_text(self, selector, text):
        self.click_element(selector)
        self.send_command("Input.insertText", text=text)
