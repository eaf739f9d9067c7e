# Colluders could name the few tips that they made a desk retry

In each round, colluding first hops hold most root cells of some desk. They can drop only that desk's cells, and guess it
for every tip that is released one retry later. The guess is right for a share K of all tips, which is less than a
blind guess. But those are all retried tips, and P4 also bounds the share of the *retried* tips that are named.
That share is K / (K + F), if a share F of the attempts fail anyway.

A calculation gave 10% among 1,000 desks for F = 0.2%. The simulator showed that F can be 0. With an honest monitor and
outages of 8 hours, `scenarios/anonymity/aimed-retries.toml` had no other failure in 24,586 tips, and **all 8 retried tips
were named** (seeds 1 and 55001, for 15 and 150 s). That is K = 0.033%, where 0.029% was calculated.

| Option | Calculated result |
|---|---|
| More root cells or copies | K falls to 0.022% with b = 14, and to 0.017% with 3 to 7 copies. The share stays 100% while F is 0. |
| Retry in one of m rounds | Colluders attack in one of m rounds. That divides K by m, but only while they do not know when the tip was submitted. |
| Two trees in the first burst | K falls a hundredfold and F stays 0. It doubles the evidence from every linked tip. |
| **Skip 24 K of the first attempts** | 4% at any F. Chosen first. |

`leak.ComputeSkipShare` derives the share from the tree and the roster. It was 0.70% among 1,000 desks, 0.33% among 3,000 and
0.03% among 50,000. A skipped attempt is cover with the deadlines of a lost one, and is not charged to its channel.

With the skips, seed 55100 had 317 retried tips among 45,163, and **6.3% of them were named (4.1 to 9.5)**. That is 20, where 14 were expected.
The colluders' own likelihoods in another run put K at about 0.031%, or 4.3% of the retries. So chance can explain it, but the run does not show P4.
That needs about 3,000 retried tips, or 400,000 in all. The p99 of that run was 4.8 s, and 4.4 s without skips.

**So senders now skip 49 K,** for 2% at any F. Seed 560002 then had 600 retried tips among 45,172, of which 2.7% were named (1.6 to 4.3). The skips exceed 1% among 1,000 desks, so the p99 of that run was a retry, at 7.4 s.

With [12 or 14 root cells](../tree-search.md), the skips are 1.1% among 1,000 desks and 0.5% among 3,000.

That share covered only the failures that first hops cause. [One rule for every cause](../causes-of-retries.md#late-root-cells) has replaced it.

**What this does not do.** It lowers no sender's risk of being guessed, which stays K. It removes the colluders' certainty: a late tip
used to name its sender for sure, and now does so once in 50 times. Colluders that know the busy desks can raise K by aiming at them, which the share does not cover.

Tests: `TestAimedRetriesAreNamedWithoutSkips`, `TestRareRetriesKeepThePromiseOnlyWithSkips` and `TestSkippedAttemptIsRetriedLikeALostOne`.
