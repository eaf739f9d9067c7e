# One liar gave all relays of a new network a gap

An independent attempt to break [the vote on a gap](returning-relays-deny-gap.md) found it. No release had it.

**Cause.** Only honest new relays abstain, so the liars' share of the votes grew with the share of new relays.

**Fix.** If a share s of the probes does not abstain, only claims from the oldest s of the roster count after 1,024 probes. True claims come from there, and liars have
only their usual share of it.

**Test.** `TestOnlyOldRelaysProveAClaimAgainstAbstentions`.

Liars that were over 25% of those relays [still caused a gap](spaced-liars-outvote-new-relays.md), so the old relays are now found in another way.
