# Open: with a retention of seconds, delivered tips are reported as failed

An independent attempt to break [the wait for hanging disks](bug-hanging-syncs-lose-accepted-tip.md) found this price of it. The wait stays, because it prevents a loss.

**Cause.** Among over 16 relays, an acceptance takes 10 to 13 s from the release. A tip that the sender's retention removes meanwhile fails. That hit all 6 tips with `retention_age = "10s"`,
and 69% with a log of 1 MiB at 30 tips/s (`core/small_log_fails_delivered_feed`).

Left to try: retain every entry for the duration of that wait.

Expected failure: `core/short_retention_fails_delivered_tips`.
