# One forger gave readers a false gap every 5 s

An independent attempt to break [the gap for declined tips](bug-declined-tip-leaves-no-gap.md) found it. No release had it.

**Cause.** One neighbor's claim to have delivered an orphan sufficed, once enough others had a time gap and could not deny its predecessor.

**Fix.** It takes two, and a quarter of all outbound links including the spare ones. Colluders that have that share can still cause such gaps, which end no channel.

**Test.** `TestOneForgerCausesNoGapAtNodesWithAnEarlierOne`.
