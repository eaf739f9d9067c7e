# Long chained channels "broke" P5

**Found by** an independent test of the lab, and by fuzz seed 9006725.

**Symptom.** A healthy network ended with a broadcast pending that had been submitted 6 s earlier, and 40 of 96
submissions were never made.

**Cause.** The drain limit counted from the planned time of the last submission, but a `next_after_accept` submission is
made later.

**Fix.** The limit starts again with each chained submission. So that this hides nothing, the checker now holds each
broadcast to its own limit, even if it is answered later. Hosts that run apart cannot extend the drain, and list a young
chained submission in `not_checked`.

**Test.** `TestDrainLimitStartsAgainWithEachChainedSubmission`, and the checker's cases "answer in an extended drain"
and "young chained submission".
