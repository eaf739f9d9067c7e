# The rationing delayed the tips that a new epoch has voided

**Found by** the random schedule 91000807. No tip was lost.

**Symptom.** After an epoch had discarded the history, tips that had spread got their answer up to 93 s after the last fault.

**Cause.** The few holders pooled over 1,000 void tips at once, and tokens were then enforced for 45 s. Every neighbor refused the offers, because those tips have no token.
A holder keeps a void tip through the enforcement, so its sender does not repeat it either. Nothing offered it again until a link was replaced.

**Wrong guesses.** That the neighbors still took the tips for listed, and that the thin uplinks caused the rest. A count of the refused offers showed the enforcement.

**Invariant.** A node offers a pooled tip again if a neighbor may have refused it and no sender will repeat it.

**Fix.** Overdue void tips are offered again every 5 s, like buffered ones. `TestVoidMessageIsListedAgainAfterTheRationing` fails without that.

| Seeds 201 to 300 of that schedule | Runs with an answer after over 30 s | Their first late answer after the last fault: median | Worst |
|---|---|---|---|
| Before | 26 | 60 s | 93 s |
| After | 25 | 36 s | 68 s |

**Cost.** Those offers, for up to 256 checkpoints after an epoch.

**What remains.** Void tips still await the end of the enforcement. Nodes that lack the void checkpoints cannot tell them from a flood, so an exemption would serve a flooder too.
That [a returning pool starts the rationing](old-pool-starts-rationing.md) is the cause to remove.

With [the present admission](../admission-rate.md), none of 28 seeds answers late. The cause of that was not traced; a relay now counts bytes before it reports a flood.
Test: `rationing-delays-void-tips.toml` in `TestRegressionsKeepThePromises`.
