# One slow relay made `appoint` skip the handover

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** At 10 tips a second, with one relay whose replies took 0.85 s, 5 of 6 appointments signed an ordinary epoch instead of [a handover](previous-directory-forges-loss.md), and did not say so.

**Cause.** The base was as old as the slowest answer of the survey. The directory had declared later positions replicated by then, and refused three times.

**Fix.** `appoint` calls the directories once more before it signs, and that call pauses the chain for 15 s or until the epoch arrives. A fresher base alone would not do for a directory that is itself far from the operator.
The directory still checks the handover, so the pause is not needed for safety. It applies to four or six directories too, whose stale base voided accepted tips until they were listed again. Only the operator key can request it. `appoint` warns if an epoch replaces a single directory without a handover.

**Tests.** `TestHandoverSucceedsIfTheChainIsFasterThanEachCall` and `TestPausedChainReplicatesNothingAfterItsHeadAndResumes`.

**Cost.** Acceptance pauses for two more calls, or for 15 s if the command is interrupted between them.
