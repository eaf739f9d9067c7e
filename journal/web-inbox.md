# The web inbox and the reading paths

## Problem

A desk needs a page that shows 200 tips a second for hours, searches a log of a million tips, and leaves no record of what
the desk sent. The API could only page forward, and nobody had timed the client or `tail` on a full log.

## Options

Only the chosen designs were built. The others were rejected by a failure case.

| Question | Rejected | Chosen |
|---|---|---|
| Login | The API token in the fragment: the browser writes it to its history before a script can remove it | A single-use code, exchanged for a session token |
| Handing the code over | A redirect file of mode 0600: sandboxed browsers cannot read temporary or hidden directories | An argument. A second use revokes the session, which cuts off a faster local user |
| Session | A cookie: it goes to every port of the host. A table in memory: a restart would sign out a page with a pending tip | A header with a MAC under the API token |
| Search | An inverted index: a cost for each delivery, where the budget has no margin | A backward scan on demand, in bounded steps |
| List | A virtual list of all tips: memory grows with the log | At most 200 rows, paged by cursor |
| Own tips | A mark in the list, or a saved draft: each is a record of the sender | Outcomes in memory only |

## Reading

Microseconds per message, with 20,000 messages of 4,096 bytes; three alternating runs on two cores of a busy machine.

| Path | Before | After | What changed |
|---|---|---|---|
| `Follow` | 22, 28, 30 | 18, 18, 18 | Vectorized base64, and no JSON scan of the other members |
| `ReadToEnd` | 87, 95, 98 | 20, 23, 21 | One entry per line, so that a page uses the stream's decoder while it arrives |
| `tail` | 186, 192, 193 | 28, 29, 33 | Also a buffered output, and ASCII checked in blocks in place of a Unicode lookup per byte |
| `tail --json` | 107, 105, 101 | 24, 31, 31 | The same, without the escaping |

Fetching the next page during the current one, by itself, took `tail` from 34 s to 25 s for a million messages, and
`ReadToEnd` with a trivial handler from 21 s to 20 s (one run each).

A search skips a batch whose raw records cannot match. So it avoids the SHA-256 that parsing a message needs, and takes
3 µs per message where streaming takes 14. That hash is now the largest part of every other path, about 4 of 10 µs in the
handler. The log stores only 16 bytes of each ID, so removing it needs a change of the disk format.

The receive time adds 37 bytes to an event. Encoding one of 4,096 bytes takes 308, 316 and 301 ns, against 420, 359 and
358 ns before, because a table now gives two hexadecimal digits per lookup.

## What went wrong

- `received_at` first stood between the tag and the payload. It differs between nodes, and the lab compares entries as
  bytes from the ID on, so its fast path missed. It now precedes the ID.
- The list holds still while it is scrolled. A browser's scroll anchoring turned a scroll of 10 pixels into one of 9,457,
  by keeping the old rows in view, and the list stopped for good. The first guess, that tabbing through the form scrolled
  far enough by itself, did not reproduce it.

## Broken builds that the tests caught

A page that saves the sent text in local storage, a node without the `Host` check, a list without a bound, and a response
with a renamed member.

`go test ./test -run InboxScreenshot -screenshot ../docs/inbox.png` writes the manual's screenshot. Like the other tests of the page, it needs Chromium or Chrome.
