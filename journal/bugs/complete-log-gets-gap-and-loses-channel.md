# A desk that had every tip got a gap and lost its channels

**Closed by checkpoints.** A gap needs a position below the signed floor that the desk has not matched to a tip, so no neighbor can cause one
(`TestCompleteDeskGetsNoGapAmongLiarsAfterAllRelaysHaveRemovedItsMessages`). A gap no longer ends a channel (`TestChannelOutlastsAGapOnceTheDirectoriesRun`).
By reading, a desk that stops between a tip's delivery and its checkpoint, and stays away beyond the history, gets a gap even if it has missed nothing else. The rest describes the state before checkpoints.

An independent test of the core found it. Three of 6 relays had removed what the desk missed, and two supplied all of it.
A fault campaign saw the same mistake as up to five gaps for one absence: each new link stated a later removal, of tips that the node had already fetched.

**Cause.** "Most relays have removed something since I left" was stored as "I lack something".

**Failed attempt.** [The new vote](returning-relays-deny-gap.md) gives no gap if over 42% of the relays retain the interval, but here a third do.
No rule on those replies can do better: two of 6 are within the fault bound, and could supply all but one tip.

**Rejected on paper.** A count or digest of the removed entries, because no two logs have the same order or the same boundaries. A minimum retention in the roster, because the size limit overrides it.

**Fix.** Retention keeps the index of a removed segment. After a proof, each claiming neighbor lists those keys, and its claim counts only if the node lacks one (`claimcheck.go`).
This trusts no supplier, and a liar can clear only its own claim. Every failure of a listing confirms the claim.

At first a long download still ended in a gap. The node closed the claiming links because they announced less than it logged, and a closed link confirms its claim. They are now kept while their check progresses.

Nodes that returned or joined together also still gave each other the gap, because each repeated the proven claim and could not list it. An independent check found that with 6 relays that joined 4.
Such a neighbor now says that it is undecided, which holds the stored progress for up to 40 s. A timeout for each link did not suffice, because every new link restarted the wait.

**Test.** `TestCompleteLogGetsNoGap`, `TestNodesThatReturnTogetherGiveEachOtherNoGap`, `TestClaimsAwaitALongDownload`, `TestRemovalsOfDownloadedMessagesAddNoGaps` (4 gaps before, 1 now), and `TestOneNeighborThatListsAMissingMessageGivesAGap` for the opposite error.

**Cost.** Up to 1/16 of the size limit in further disk space, and two optional fields of a frame. A true gap comes one round trip and up to two sweeps later.
Once most relays have really removed the interval, one lying neighbor, one of an earlier release, or one with a gap of its own still causes a needless gap.
So do keys that the node has dropped. `TestLiarCannotConfirmAProvenRemoval` is expected to fail.

**Why no rule fixes the rest.** Take a node whose links show one neighbor that cannot list the interval, or lists a missing key, while the others are cleared. In one network that neighbor lies, or its gap hides nothing.
In another it is honest, a tip is gone, and the other claiming neighbors leave it out, as in `TestOneNeighborThatListsAMissingMessageGivesAGap`. Up to 7 liars are within the fault bound from 20 relays on.
The node receives the same in both, and a removed tip has no signature left to show. Asking more relays only trades the two errors, since the tip's honest holders can be few or down. A missing gap is the worse one.
