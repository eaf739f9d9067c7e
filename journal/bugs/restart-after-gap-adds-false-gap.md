# A stop just after a true gap added a false one

An independent test of the core found this variant of [two short absences](two-short-absences-cause-gap.md).

**Cause.** No progress is stored for 10 s after a proof, but readiness waited only 5 s. The second absence then began at the end of the gap.

**Fix.** After a gap, those 5 s follow the 10 s. A second test found that a new member did not wait at all. It now does if a neighbor has a claim.

**Test.** `TestNodeWithANewGapIsReadyOnlyOnceItsCatchUpIsStored`, `TestNewMemberWithAGapIsReadyOnlyOnceItsProgressIsStored`, `core/restart_after_gap_adds_false_gap` and `TestCompleteLogHasNoGap/RestartOfANewDesk`.

**Cost.** Such a desk is ready up to 10 s later, and a new member up to 15 s. A stop before `ready` still joins the two absences.
