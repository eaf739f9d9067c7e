# One forger gave readers a false gap every 5 s

An independent attempt to break [the gap for declined tips](bug-declined-tip-leaves-no-gap.md) found it. No release had it.

**Cause.** One neighbor's claim to have delivered an orphan sufficed, once enough others had a time gap and could not deny its predecessor.

**Fix.** It takes more than the fault bound's share of all outbound links, including the spare ones. A first fix took a quarter, and a second independent attempt
broke that with two forgers among nine.

**Test.** `TestTwoForgersCauseAGapOnlyInTheirOwnChannel`.

**Cost.** A declined tip that fewer neighbors had delivered [left no gap](bug-decline-with-few-holders-leaves-no-gap.md). It now gets one that names only its channel.
