# An interrupted `join` of the second release could not be repeated after the upgrade

**Found by** an independent test of the operator's tools.

**Symptom.** The repeat said that the invitation was already used.

**Cause.** [Drafts got a name per invitation](stale-draft-becomes-new-key.md), so the earlier one was ignored.

**Fix.** After that refusal alone, `join` tries the earlier draft. A used invitation accepts only the key that used it, so a stolen draft
cannot become a new key.

**Test.** `TestDraftOfTheSecondReleaseOnlyCompletesItsOwnJoin`.

**Cost.** None.
