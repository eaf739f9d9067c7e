# Relays that refilled full logs failed a returning desk's delivered tip

A review of [their false claims](refilled-logs-claim-false-removal.md) suspected it. In the script, 8 of 10 relays refill a log at its size limit while the desk is off.

**Cause.** A catch-up logs old tips with the present time, so such a relay claims that time for their removal.

**First fix.** If every neighbor's claim is cleared, their listings bound the entries that count as removed (`TestClaimsOfRefilledLogsDoNotCoverWhatTheyRetain`).
The script still failed in 2 of 8 runs. The later relays really lack old tips that the earlier ones list, and a claim with such a gap is never cleared.

**Second fix.** A neighbor's gap does not show that it has removed what this node has. So a returning node requests the removed keys separately, whatever the verdict on the claim (`removedlisting.go`).
The script then failed in none of 8 runs, which is weak evidence at that rate.

**Test.** `TestGapsOfRefilledLogsDoNotCoverWhatTheyRetain` and `core/refilled_logs_fail_delivered_tip`.

**Cost and limits.** One more listing for each link and claim, until 80 s after a catch-up. It has one page, so it does not help if a neighbor has removed over 1,024 entries in that absence.
The desk can still get [a neighbor's gap](complete-log-gets-gap-and-loses-channel.md). Storing the supplier's append time with each fetched entry would correct the claims themselves, and was not built.
