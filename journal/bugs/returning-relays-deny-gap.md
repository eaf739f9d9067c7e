# Relays that returned together got no gap

An independent test of the receiving side found it. Four of 12 relays returned after the others' retention just as four more stopped. They had no
gap, and the next tip of an old channel then stopped all acceptance.

**Cause.** The two sequential tests could both drift away from their thresholds for ever. Relays that did not know denied the gap, a silence counted in only
one test, and any neighbor's claim held the stored progress.

**Fix.** One vote (`gapvote.go`) that always ends within the fault bound.

| Rule | Reason |
|---|---|
| A silence counts against the denial too | Within the bound, absent and lying relays together cannot then deny a gap |
| A node with a new log abstains | It knows nothing |
| A probe of the node itself counts with its own claim | It was a silence for one test only |
| After 1,024 probes the counts decide: a gap if over 42% claim, or after an absence if over 25% claim a removal and under 42% deny | A missing gap is worse than a needless one |
| All probes vote, and there are at least 64 a second meanwhile | A unanimous vote takes a second instead of five |
| A denial ends the matter, whatever the neighbors claim | The comparison finds what those neighbors lack |
| A proof needs only one claiming neighbor after 10 s | With two or three, the gap was dropped |
| A neighbor's new claim starts a new vote at any lag | Retention can overtake a node that is not catching up |
| Readiness waits up to 5 s for the stored progress | A second absence would otherwise begin at the first |

**Test.** `TestRelaysThatReturnWhileOthersAreDownGetAGap`, `TestProvenGapNeedsOnlyOneClaimingNeighbor`, and the schedules `paused-peers-deny-a-loss` and
`few-neighbors-repeat-a-proven-claim`.

**Failed attempts.** At first every claim counted after 1,024 probes. Random schedule 17, with lost logs and an outage together, then had 10 needless gaps and 50 failed
tips. A silent relay has probably removed what others have, but has not lost its log because they did, so a reply now says which kind of claim it makes.
Letting only members of later rosters abstain missed logs that were erased without a watermark.

**Cost.** A node is ready about a second later, and about two at its first start. Liars that claim a removal in the past cause a needless gap at a returning node if they are over 25%, and with
the silent relays over 58%. Those are the replies of this bug, so no rule can avoid both. It takes an outage beyond the bound, or [many new relays](one-liar-outvotes-new-relays.md). The lab's liars claim the future, and do not show that.
