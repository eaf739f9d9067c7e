# A correction's revision showed that its desk lacked the tip, and counted private answers

**Found.** By an independent test of the sender's anonymity.

**Cause.** A desk without the tip raised the revision to `linked_count`.

**Fix.** Every desk adds 1 to the highest revision that it knows or is given.

**Rejected.** A time as the revision would date the submission of a tip that the desk then holds or defers.

**Test.** `TestRevisionShowsNeitherAMissingTipNorAnswers`.
