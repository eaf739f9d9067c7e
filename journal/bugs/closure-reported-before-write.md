# A repeated request was answered from a change that was never stored

An independent test of the core let a slow write of the outbox fail. Meanwhile a repeated `DELETE` got 404 for a channel that stayed open, and submissions got 409 for
channels that never began or never ended.

**Cause.** Refusals were decided on the staged channels, which a failed write resets.

**Fix.** A repeated closure shares the result of the first. A submission that only the staged state refuses gets busy.

**Tests.** `TestRepeatedClosureSharesTheResultOfTheUnstoredOne` and `TestUnstoredChangeOfAChannelCausesNoDefiniteRefusal`.

**Cost.** A concurrent request can get 429 before it gets its 409.
