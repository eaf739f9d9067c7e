# One liar gave all relays of a new network a gap

An independent attempt to break [the vote on a gap](bug-returning-relays-deny-gap.md) found it. No release had it.

**Cause.** Only honest new relays abstain, so the liars' share of the votes grew with the share of new relays.

**Fix.** If a share s of the probes does not abstain, only claims from the oldest s of the roster count after 1,024 probes. True claims come from there, and liars have
only their usual share of it.

**Test.** `TestOnlyOldRelaysProveAClaimAgainstAbstentions`.

**What remains.** While about half of the relays or more have started for the first time within the last half minute, liars that are over 25% of those oldest relays can still
give new and returning nodes a needless gap. In a network of ten, that can be one relay. A stricter rule would hide true gaps when a fifth deny and a tenth are down.
