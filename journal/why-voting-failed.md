# Why the voting design did not converge

67a7658 is the last commit that has this design. [Checkpoints](directories-on-raft.md) replaced it.

## The design

No node was special. Each one decided by polling its neighbors and sampled relays whether its log was complete, its tip safe, a missing predecessor still coming,
a flood under way and its roster current. A fifth of those peers could lie, and a tenth were silent.

## How we knew

About 400 bugs were fixed while the list of open ones went from 19 to 23, 39 and 35. Of 486 entries in [bugs](bugs/README.md), 280 had such an estimate as their cause (model-labelled
from their titles). The fixes doubled the wait for acceptance on 1,000 processes, from 6.7 to 14.2 s, and left `outbox.decide` with a cyclomatic complexity of 94.
[Their other costs](cost-of-the-fixes.md) have an entry.

## The cause

The promises are those of a replicated log: accepted, complete, in order and once. The network had no such log, so no fact existed against which a node could check its estimate.
Two situations that need opposite answers gave a node the same replies. A few honest holders of a tip look like a few liars, and a relay that has lost its log looks like one that never had the tip.
Any threshold therefore erred both ways, and each fix moved it toward the other error. The vote on a gap shows the pattern:

1. [New relays dropped an old channel](bugs/new-relays-drop-old-channel.md) and [returning relays denied a gap](bugs/returning-relays-deny-gap.md), so relays without the history began to abstain.
2. Only honest relays abstain, so [one liar gave a new network a gap](bugs/one-liar-outvotes-new-relays.md). The vote then estimated which relays were old.
3. [Liars biased that estimate](bugs/spaced-liars-outvote-new-relays.md), and it hid true gaps too. The vote then searched for the old prefix of the roster.
4. With enough lost logs, [the vote never ended](bugs/lost-logs-block-the-gap-vote.md). Forcing an end caused needless gaps and failed tips.

Each of these fixes had a test that failed before it, and was right for that test.

## The alternatives

| Option | Result |
|---|---|
| Set reconciliation and a minimum retention, without special nodes | On paper it closed about 4 known issues, against 16 |
| A sampled Byzantine committee | 400 members stall in 32% of the draws at the fault bound (calculated) |
| Deliver only what a chain lists | Simpler, but a few hosts could stop or censor the network |
| **A few directories sign what gossip has carried** | Chosen. Acceptance needs their quorum, and delivery does not |

## A wrong guess

We expected the core to shrink by a quarter. The replication, the epochs, the import and early delivery took as many lines as the votes had.
