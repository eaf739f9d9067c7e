# Copies at the quiet pace counted as retries

**Found by** an independent test of the lab.

**Symptom.** 14 of 38 broadcasts that were never retried had `bursts` 2, and formed the retried sample.

**Cause.** The controller took a gap in round numbers for the end of a burst, and a quiet network skips rounds.

**Fix.** A tree continues a burst if it shares the round of its leaves with the last one, or if its sender's previous
trees carried the message.

**Test.** `TestBurstsAreCountedAndForcedToFail/quiet_pace`.

**Rejected.** The outbox could report its bursts, but that would put a hook that names senders into the product.
