# Liars kept a restarted desk not ready for 40 s

An independent fault campaign found it, in 1 restart of 30 with a fifth lying.

**Cause.** Four claiming neighbors held the stored progress even after the probes had refuted them.

**Fix.** A denial ends [the vote on a gap](returning-relays-deny-gap.md). The node then replaces its links one at a time, in case those neighbors were honest. The longest of 124 restarts took 6 s.

**Test.** `TestRefutedClaimsOfNeighborsDoNotHoldTheProgress`.
