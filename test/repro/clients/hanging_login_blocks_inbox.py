#!/usr/bin/env python3
"""While the desk's syncs hang, one login blocks every open inbox page, and `treecast inbox` says that the node is not running.

--control has the same hanging syncs, without the second login. Needs chromium and strace.
"""

import time

import browser
import harness


def run_check(environment):
    sender, desk = environment.start_devnet()[:2]
    chromium = browser.Browser(environment)
    tab = chromium.open_inbox(desk.config)
    environment.start_process(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(desk.pid), "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=200s"])
    time.sleep(1)
    sender.submit_payload(b"tip", "timeout=0s")

    def has_disk_warning():
        return any("cannot write to its data directory" in text for text in tab.list_texts("#warnings li"))

    harness.wait_until(has_disk_warning, 60, "the page's warning of the disk")
    if not environment.is_control:
        chromium.open_tab(environment.run_command("inbox", "--no-browser", "--config", desk.config, check=True, text=True).stdout.strip())
    time.sleep(30)
    result = environment.run_command("inbox", "--no-browser", "--config", desk.config, text=True)
    return not has_disk_warning(), (
        f"the first page shows {[text[:70] for text in tab.list_texts('#warnings li')]}; "
        f"the status warns {[warning['code'] for warning in desk.get_status()['warnings']]}; "
        f"inbox exited with {result.returncode}: {result.stderr.strip()[:70]}")


if __name__ == "__main__":
    harness.run_script(run_check)
