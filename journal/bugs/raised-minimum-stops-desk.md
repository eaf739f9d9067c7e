# A higher `max_broadcast_rate` kept desks with a download budget from starting

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** A running node raises a low budget to the network's minimum and warns, but a starting one refused it.

**Fix.** The check at the start is gone.

**Cost.** A mistyped budget now shows as the warning `download_budget_exceeded`, and not as an error at the start.

**Test.** The test of download budgets in `test/download_test.go` starts a desk below the minimum, and expects the warning.
