# A renewed tip whose listing lay in a gap stayed in the pool

Found by the random fault schedule 33100373. Two desks were suspended for 60 hours, just before a tip of one was listed. Its sender renewed it, and both pooled that version.
The other nodes had the original, so no directory gave a verdict. Its hour lay above the bar, and it would have held back retention for 6,000 checkpoints.

**Fix.** A renewed tip leaves the pool after 512 checkpoints. With 256, it left before its sender's timeout for a verdict.

Test: `TestRenewalOfAMessageInAGapLeavesThePool`.
