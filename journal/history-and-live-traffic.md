# New tips during a long catch-up

## Problem

P1 counts a peer from 10 s after it starts, whether or not it still fetches history. Accepted tips were reported to reach 99%
after up to 49 s while 2% of the desks refilled erased logs, and after 97 s when 10% returned from 6 minutes away.

My first guess was that history filled the uplinks and request windows. It does not: with one-shot tips, a returning node got
those released 10 s after its start within 1.6 s at the 99th percentile, as every other node did. My first reproductions showed
nothing because they refilled 90 s of history in about 15 s. The delay is the length of the catch-up, so it needs minutes of history.

There were three causes.

1. A tip is accepted 7 s or more after it has spread. One that spread just before a link was opened was the *last* entry of that
   link's history, and was accepted when the node already counted as online.
2. A new tip of a channel was an orphan until its predecessors arrived. Repair went back one message per round trip, for 32
   channels at a time, while 480 were active.
3. Acknowledgements are cumulative, so one such orphan stopped a live stream after 1,024 further entries, for one-shot tips too.

## Choice

| Cause | Change | Rejected on paper |
|---|---|---|
| 1 | If more than one window of history precedes them, the last 30 s go into the live stream. The server gives them the priority of history, so a redial gains nothing | A fourth stream needs a position in every status. History from the newest entry makes every channel message an orphan |
| 2 | The neighbor that supplied the orphan follows the channel back through its log, and offers the ancestors oldest first | More parallel repairs fetch backward, and 480 channels of 32 would make about 7,700 orphans where 2,048 fit |
| 3 | After 4 s the receiver settles the live offer and extends the history stream over it. Live acknowledgements are no evidence until the history is settled, so acceptance is unchanged | A separate credit for flow control still fills the window with the orphans of a feed |

Each change has a test in `priority_test.go` that failed before. I did not measure them one by one in the simulator.

| 100 peers, 200 tips/s, 40% in channels of 32, seed 1 | Acceptance to 99%, max | Late | Submit to 99%, p99 |
|---|---|---|---|
| `mass-return.toml`, before | 36.5 s | 369 | 29.3 s |
| `mass-return.toml`, after | 5.0 s | 0 | 6.3 s |
| `refill.toml`, before | 23.7 s | 0 | 18.3 s |
| `refill.toml`, after | 5.2 s | 0 | 6.6 s |
| 10% return from 100 s, uplinks of 15 to 18 Mbit/s, channels of 12, after | 10.8 s | 0 | 15.7 s |

## A catch-up that never ended

The test for the third change found another fault. A history window has 4,096 entries, and the inbox holds 2,048 orphans. If
one message of a long channel came late, the rest became orphans and evicted each other, and each arrival out of order was
deferred for 5 s. A node had 389 of 12,278 messages after 27,187 downloads. History now requests nothing past 256 orphans.

## Credit

A listing or an answer earned credit for bodies each time that it named a position, so a neighbor could download one message
without limit. A set of credited positions would be exact but can be as large as the log. A link now earns history credit for
at most as many positions as the log has, which is what a dialer with an empty log gets anyway.

## Left as it is

- Requests on a link are answered in order, so a live request waits behind at most 36 of history. With 30 bodies a second
  of spare upload per neighbor, a unit test showed delays of seconds. The last row above is the worst that I simulated.
- A channel with more than 256 missing messages waits for the history, and so does a tip that is accepted more than about
  35 s after it spread. Announcing such a tip again at its acceptance would name its sender.
