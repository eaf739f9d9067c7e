# `recover` took the name of the last desk that had joined, and dropped its revocation

**Found by** an independent test of the fixes.

**Symptom.** After a new key and a jump of the serial, the desk stayed a member under a placeholder.

**Cause.** [The record of unspread indexes](failback-misnames-member.md) advanced only with the next roster.

**Fix.** It advances as soon as the roster has spread. A placeholder inherits an unpublished revocation, and `recover` prints the names that
lose their index.

**Test.** `TestFailbackGivesNoNameToAnotherDesksKey`, `TestUnpublishedRevocationAppliesToAContestedIndex`.

**Cost.** If the placeholder is another desk, that revocation shuts it out until `rotate`. `recover` names it.
