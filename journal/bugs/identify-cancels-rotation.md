# `identify` dropped the new key of a recovered member

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** The desk had joined with a new key, which the service then refused. Its old key stayed in force.

**Cause.** `Identify` copied only the entry from the placeholder's record.

**Fix.** It keeps that record and gives it the name. The invitation that it cancels under that name now causes a roster, like any other
cancellation.

**Test.** `TestIdentifyKeepsARotationUnlessTheNameIsRevoked`.

**Cost.** None.
