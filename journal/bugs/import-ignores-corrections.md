# A repeated import ignored a corrected `relay`, `email` or `domain`

**Found by** an independent test of the operator's tools.

**Symptom.** The new invitation was printed with the wrong email address, and made a desk with `relay=no` a relay.

**Cause.** Fields were copied only for a new or renewed invitation.

**Fix.** An import applies each row that differs, and names the desk. `relay=no` also withdraws the offer of a desk whose node has
not run. An empty cell or an absent flag keeps the stored value, where it used to clear a bar on relaying.

**Test.** `TestRepeatedImportAppliesCorrections`.

**Cost.** Only an explicit `yes` in a list lifts a bar, and a field cannot be emptied.
