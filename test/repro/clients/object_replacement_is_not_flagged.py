#!/usr/bin/env python3
"""U+FFFC draws nothing in the web inbox, but it gets no label, and neither the form nor `send` warns of it.

With --control, the text has U+200B in its place.
"""

import browser
import harness

PLAIN_TEXT = "The vote is on Friday."


def capture_tip_text(tab, index):
    """Return a PNG, in base64, of the text of the tip at index in the list."""
    clip = tab.evaluate_expression(f"""{{
        const {{x, y, width, height}} = document.querySelectorAll('.tip-text')[{index}].getBoundingClientRect();
        ({{x, y, width, height, scale: 1}});
    }}""")
    return tab.send_command("Page.captureScreenshot", clip=clip)["data"]


def run_check(environment):
    character = "\u200b" if environment.is_control else "\ufffc"
    marked_text = f"The {character}vote is {character * 3}on Friday."
    nodes = environment.start_devnet()
    tab = browser.Browser(environment).open_inbox(nodes[2].config)
    screenshots = []
    for text in (PLAIN_TEXT, marked_text):
        send = environment.run_command("send", "--config", nodes[1].config, input=text.encode(), check=True)
        harness.wait_until(lambda: len(tab.list_texts(".tip-text")) > len(screenshots), 30, "the tip in the page")
        screenshots.append(capture_tip_text(tab, 0))
    tab.insert_text("#draft", marked_text)
    results = {
        "the marked tip differs in a pixel": screenshots[0] != screenshots[1],
        "the form warns": bool(tab.list_texts("#invisible-notice")),
        "send warns": b"invisible" in send.stderr,
    }
    return not all(results.values()), f"with 4 U+{ord(character):04X} in a tip: {results}"


harness.run_script(run_check)
