# Forwarding to a webhook

## Problem

An integrator had to pipe `tail --follow --json` into a script. That stores no cursor, so a crash lost or repeated an unknown number of tips.

## Choices

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where it runs | In the node, whose one processor also relays, and which would then hold the webhook's secrets | A client, which needs only a `read` token |
| The idempotency key | The cursor, which changes when the log is lost and differs between desks | The message's ID. Two desks can feed one receiver |
| A 4xx status | Skipping the tip. An expired credential would then discard the whole feed | Repeating it. The cost is that a tip which the receiver always refuses stops the feed |
| An unknown cursor | Exiting, while retention removes tips | A `reset` gap, then the whole log |
| Storing the cursor | In the background, so that a kill repeats many tips | Synced after each tip, which is fast enough |

The first version applied `--from-end` to an empty cursor. A kill just after a reset would then have skipped the whole log, so it applies only to an absent file.

## Measurements

A devnet of 6 nodes carried 302 tips, 300 of them of 4 KB, to a Python webhook on loopback, on a loaded 32-core machine.

- With 26 kills of the command and 5% of the requests answered with 503, the webhook accepted 303 posts: all 302 tips in the log's order, and one repeat.
- Without faults, three runs posted the backlog as ninjs at 539, 567 and 616 tips a second.

One request is in flight, which keeps the order. So a webhook that takes 50 ms gets under 20 tips a second, and needs a query at the network's peak of 200.
