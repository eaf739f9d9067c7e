# One forger gave readers a false gap every 5 s

An independent attempt to break [the gap for declined tips](declined-tip-leaves-no-gap.md) found it. No release had it.

**Cause.** One neighbor's claim to have delivered an orphan sufficed, once enough others had a time gap and could not deny its predecessor.

**Failed attempts.** A first fix took a quarter of the neighbors, and an independent attempt broke that with two forgers among nine. A second took more than the fault bound's share of all outbound links.
That [left tips without a gap](decline-with-few-holders-leaves-no-gap.md), and a further independent attempt broke it with three forgers among ten. Any threshold on 8 neighbors errs both ways.

**Fix.** After a catch-up, a decline gives only a `blocked` gap, which names the orphan's channel.

**Test.** `TestForgersCauseAGapOnlyInTheirOwnChannel`.
