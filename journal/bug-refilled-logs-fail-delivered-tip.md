# Open: relays that refill full logs can fail a returning desk's delivered tip

A review of [their false claims](bug-refilled-logs-claim-false-removal.md) suspected it. In the script, 8 of 10 relays refill a log at its size limit while the desk is off.

**Cause.** A catch-up logs old tips with the present time, so such a relay claims that time for their removal.

**Partly fixed.** If every neighbor's claim is cleared, their listings bound the entries that count as removed (`TestClaimsOfRefilledLogsDoNotCoverWhatTheyRetain`).
With that and [the changes to the vote](bug-mixed-claims-extend-gap.md), 1 of 3 runs failed, where all 3 earlier ones had. So did 1 of 3 without that bound, whose effect only the unit test shows.

**What remains.** The later relays really lack old tips that the earlier ones list, and date their gap by the false claims. [A neighbor's gap](bug-complete-log-gets-gap-and-loses-channel.md) then gives the desk one, which fails its tip as unconfirmed.
Left to try: store the supplier's append time with each fetched entry.

**Test.** `core/refilled_logs_fail_delivered_tip` is expected to fail.
