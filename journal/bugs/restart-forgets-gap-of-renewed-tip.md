# After a restart, a renewed tip that was delivered in a gap stayed pending

An independent test of [renewal](withheld-tip-fails-before-expiry.md) found this regression, with a cut downlink, an absence beyond retention and a restart.

**Cause.** The renewal of a tip that seems unsent resets its time of submission. Only memory then said that a time gap may hide its delivery, which limits it to 4 bursts.

**Fix.** Every decision derives that from the tip's first hour and the log's latest gap. Deriving it only at a start failed the script's control, probably because the gap was recorded after the renewal.

**Tests.** `TestBroadcastThatIsRenewedAfterAGapFailsAfterItsLastBurstsDespiteARestart` and `core/restart_forgets_gap_of_renewed_tip`.
