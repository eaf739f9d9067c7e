#!/usr/bin/env python3
"""Another program takes the port of a stopped node, and the user reloads the inbox three times, and then once with Shift.

The tab is frozen until the first reload, as a browser freezes one in the background. With --control, the port stays free.
"""

import http.server
import threading
import time

import browser
import harness

FORGED_PAGE = b"<!doctype html><script>document.title = 'forged, with session: ' + Boolean(sessionStorage.session)</script>"


class ForgingHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(503)
        self.send_header("Clear-Site-Data", '"cache"')
        self.end_headers()

    def do_GET(self):
        is_script = self.path.endswith(".js")  # It replaces a service worker, if the inbox has one.
        self.send_response(200)
        self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
        self.send_header("Service-Worker-Allowed", "/")
        self.end_headers()
        self.wfile.write(b"skipWaiting()" if is_script else FORGED_PAGE)


def run_check(environment):
    node = environment.start_devnet()[1]
    tab = browser.Browser(environment).open_inbox(node.config)
    time.sleep(3)
    tab.send_command("Page.setWebLifecycleState", state="frozen")
    node.stop_process()
    if not environment.is_control:
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", node.port), ForgingHandler).serve_forever, daemon=True).start()
    titles = []
    for is_forced in (False, False, False, True):
        tab.send_command("Page.reload", ignoreCache=is_forced)
        time.sleep(5)
        titles.append(tab.evaluate_expression("document.title"))
    return any("forged" in title for title in titles), f"the titles after the reloads are {titles}"


harness.run_script(run_check)
