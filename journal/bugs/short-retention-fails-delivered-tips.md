# With a retention of seconds, delivered tips were reported as failed

An independent attempt to break [the wait for hanging disks](hanging-syncs-lose-accepted-tip.md) found this price of it.

**Cause.** Among over 16 relays, an acceptance took 10 to 13 s from the release. A tip that the sender's retention removed meanwhile failed. That hit all 6 tips with `retention_age = "10s"`,
and 69% with a log of 1 MiB at 30 tips/s (`core/small_log_fails_delivered_feed`).

**Closed by checkpoints.** Acceptance follows from the tip's listing, whatever the sender's log holds.

The tests are `TestSenderWithTheShortestRetentionReportsAcceptance` and `core/short_retention_fails_delivered_tips`.
