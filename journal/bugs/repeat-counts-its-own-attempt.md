# A repeated correction was counted after its own first attempt

**Found.** By an independent test of the clients. A repeat got `budget_exhausted` although nothing was stored, and after two lost answers, 5 of 8 tips showed an earlier correction.

**Cause.** [An unknown outcome reserves a count and a revision](lost-response-repeats-revision.md) in the secret's file. The repeat sent those as already used, so the node gave it the next ones, which the file did not record.

**Fix.** A repeat sends the numbers from before its reservation. If a later broadcast has passed them, or the repeat goes to another desk or has another token, it counts as a further broadcast.

**Cost.** The line `unanswered_key` now has a digest of the key and the token, so whoever has the file, the key and a desk's token can test whether the command ran there.

**Test.** `TestRepeatTakesTheNumbersOfItsFirstAttempt`.
