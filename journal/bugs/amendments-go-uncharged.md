# The leak budget undercounted answers and amendments

**Cause.** A desk counted a tip's answers and amendments by their markers in its log. A channel that continued after retention had removed them was charged nothing for them, so
the linked series could exceed its limit. A marker is also signed before the first attempt, so an answer paid nothing for small pools.

**Fixed.** The budget has two fixed parts. A channel pays for half of a slow channel's broadcasts when one of its tips first has a secret, and stores that as one flag. Answers and amendments
may use only that half. So neither side counts the other, and a channel's submission no longer reads the log. An answer counts as several if its pools are small.

The tests are `TestTipWithASecretReservesItsRepliesForGood`, `TestCorrectionsStayWithinTheReserveOfTheirChannel` and `TestCorrectionOverSmallPoolsCountsAsSeveral`.

**What remains.** A channel pays even if nobody asks. An answer pays for 1.4 windows, and each further one would cost a tenth of an answer.

| Rejected | Reason |
|---|---|
| Store the count with the channel | The desk must count after each delivery, and still misses what expires while it is off |
| End a channel whose log does not reach back to its last count | A weekly channel with a secret would have one tip |
| Raise the final receipt's `linked_count` by the retries | It counts only if the client waits for that receipt and keeps it |
