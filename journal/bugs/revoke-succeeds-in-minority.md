# `revoke` exited with 0 in a minority partition

**Found by** an independent test of the fixes.

**Symptom.** The directory node reached one relay, and the desk kept sending.

**Cause.** That of [the split by one neighbor](one-neighbor-counts-as-spread.md).

**Fix.** The same.

**Test.** `TestMinorityReleasesNoRosterToNewRelays`.

**Cost.** None beyond that.
