# The documented way to mark a restored snapshot did nothing

**Found by** an independent test of [the fix for snapshots](snapshot-without-evidence.md).

**Symptom.** After `echo 1 > registry.stamp`, a cancelled invitation still admitted a desk.

**Cause.** The newline made the number invalid, and that counted as no sign. The command had not been tried.

**Fix.** Any content but the file's birth time is a sign.

**Test.** `TestOverwrittenStampSuspendsInvitations`.

**Cost.** None.
