# A page from another holder of the node's port gets the inbox's login and tips (open)

**Found.** While fixing the [kept connection](bug-kept-connection-gets-inbox-tip.md). It takes a hostile user of the same
host, a stopped node, and a load of the page while that user has the port or one of the browser's connections.

**Cause.** A browser trusts whatever answers at an `http` origin. The forged page reads the tab's session token, and what
the user types.

**Failed attempts.** Each was built, and run once in Chromium against a real node, with three reloads and then a forced one.

| Attempt | The forged page had the session at |
|---|---|
| The page is cached as `immutable` | the first reload |
| A service worker serves the page | the second, because the first fetches the worker from the same port |
| The worker's script is cached as `immutable` too | the second, after `Clear-Site-Data: "cache"` in an answer to the page |
| The page's requests also omit credentials, which disables that header | the forced one, which bypasses the worker |

The last narrows the attack, but was not kept. Browsers are specified to fetch the worker again after a day, and until then it would serve the previous page
after an upgrade. It also ran without the Trusted Types policy.

**Why no page at this address can close it.** The forged page needs no secret to get the next tip, only to be shown. A forced reload or a
new profile takes the page from the port before any of the inbox's code runs, and over `http` the browser checks nothing. So a fix needs another
origin: `https` with a certificate that the user installs, or a private file, which fails through a tunnel and in sandboxed browsers. Neither was built.

**Test.** `TestInboxGivesNoSessionToAForgedPage`, an expected failure, and `test/repro/clients/forged_page_gets_inbox_tip.py`.
