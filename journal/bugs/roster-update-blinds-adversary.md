# A roster update blinded the lab's adversary

**Found by** an independent test of the lab.

**Symptom.** After a `stale_roster` fault no burst was forced to fail, and the estimators named 12% instead of 39%.

**Cause.** The log kept only the first roster, from which all pools were derived. The new roster's header cipher
bypassed the controller. The behaviors that build cells had the same mistake.

**Fix.** The log keeps every roster, the controller wraps each cipher, and a colluder's schedule follows the roster in
force.

**Test.** `TestPoolsOfTheLogFollowARosterUpdate`, `TestBurstsAreCountedAndForcedToFail/roster_update`.
