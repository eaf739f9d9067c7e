# The lab excused a running sender that did not handle a submission

**Found by** an independent review of the lab's checks, and the second case by looking for the same mistake.

**Symptom.** `run` counted `submission_expired` as busy, so a node that stored nothing for a minute kept P5. It also counted
every failed connection as a skipped submission, which hid a node whose API was dead.

**Cause.** The runner assumed that the sender had been stopped, and nothing checked that.

**Fix.** The checker compares both with the sender's recorded stops. An expiry is a violation unless the sender stopped before the answer, and
counts as `refused_other`. A failed connection is one unless the sender was stopped within 10 s of the submission.

**Test.** `TestOnlyAStoppedSenderMayLeaveASubmissionUnhandled`.
