# Without directories, a desk with a download budget called its incomplete log complete

**Found by** an independent test of the core.

**How it showed.** After 2 minutes without a quorum, 13,827 tips were neither delivered nor skipped at a desk with 1 Mbit/s, and `catching_up` was false. A returning desk without a budget got a new single tip 43 s late, with the same status.

**Cause.** Only a listed tip can be skipped. The status ignored offers that waited, or that the budget had discarded. The returning desk's offers waited for buffer room, which each successor held for 10 s.

**Fix.** `catching_up` is true while most outbound links have an offer that has waited for 4 s. It also is during an outage in which the node has discarded an offer that most of them made. The outbox does not read that
condition, so a budget changes no retry. Offers [no longer await buffer room](unlisted-successor-reorders-channel.md) while checkpoints are missing.

**Failed attempt.** The first fix kept only the time of the last discard. An independent test showed that a desk then reported `catching_up` for the whole outage, although new links had supplied those tips. It now keeps their IDs.

**Not changed.** The omitted tips are delivered or skipped only after the directories' return, because an unlisted tip's offer has no full ID for a skip. That backlog's checkpoints arrive as heads, which the budget does not limit.

**Tests.** `TestDeskWithABudgetReportsWhatItLacksWhileTheDirectoriesAreDown` and `TestDiscardedOfferIsLackingUntilItArrivesOrIsListed`.
