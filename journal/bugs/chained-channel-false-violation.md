# Long chained channels "broke" P5

**Found by** an independent test of the lab, and by fuzz seed 9006725.

**Symptom.** A healthy network ended with a broadcast pending that had been submitted 6 s earlier, and 40 of 96
submissions were never made.

**Cause.** The drain limit counted from the planned time of the last submission, but a `next_after_accept` submission is
made later.

**Fix.** The limit starts again with each chained submission. So that this hides nothing, each broadcast, each catch-up
and each node's recovery keeps its own limit. Hosts that run apart cannot extend the drain, so they stop chaining when
it begins, and say so in `not_applied`.

**Test.** `TestDrainLimitStartsAgainWithEachChainedSubmission`, and the checker's cases "answer in an extended drain"
and "catch-up in an extended drain".

**Failed attempt.** The first fix gave catch-ups the extended time too, and excused a young chained tip across hosts. An
independent review found both.
