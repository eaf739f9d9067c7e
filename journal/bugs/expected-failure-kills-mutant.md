# An expected failure counted as the test of a mechanism

**Found by** a review of the mutation tool's results.

**Symptom.** The mutant `outage-polling` was killed only because an open bug's schedule drifted and no longer failed. Without that it survived.

**Cause.** The tool counted every failing test. The mechanism's own test has six peers, and passes without the polling.

**Fix.** Each mutant is built with a `knownbug.ExpectFailure` that does nothing. A new test has enough peers to replace every lost link.

**Test.** `TestOnlyANewTestFailureKillsAMutant`, and `TestPollingNoticesTheReturnOfReplacedNeighbors`, which fails under that mutant.
