# The simulator said "kept" while senders forgot their tips

**Found by** an independent test of the lab.

**Symptom.** With `--defect forget-pending` and senders that restart after 90 s, the verdict was `kept` with 102 of 614
broadcasts pending.

**Cause.** A broadcast whose sender was down counted as finished, both for the end of the run and for the verdict.

**Fix.** The run waits for every scheduled restart, and a submission without a final answer is in `not_checked`. A drain
that is extended for one broadcast gives no other more time.

**Test.** `TestRunWaitsForTheRestartOfKilledSenders`.

**Cost.** A run with churn is inconclusive if a sender is offline at the end with a pending tip.
