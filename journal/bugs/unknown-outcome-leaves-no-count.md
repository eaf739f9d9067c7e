# A tip with an unknown outcome could not be corrected after retention

**Found.** By an independent test of the clients, from reading.

**Cause.** `linked_count` came only from the receipt, and a node without the tip refuses a correction without it.

**Fix.** A tip outside an anonymous channel always counts as 1, so `send` writes that after an unknown outcome, and the inbox shows it.
Writing it before the request also gave a refused tip a count, with which `correct` published a correction of nothing.
Only the node knows the count of a channel's tip, and too low a guess would exceed the leak budget. That file gets its count from a repeat, an answer or an amendment.

**Test.** `TestTipWithAnUnknownOutcomeHasItsCount`.
