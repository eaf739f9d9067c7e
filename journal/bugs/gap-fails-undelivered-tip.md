# Partly open: a tip failed undelivered because its sender had missed checkpoints

First seen in a fault run with a history of 15 s. An independent campaign of random faults found the cause.

**Symptom.** A desk stored 32 tips in the first seconds of a partition, whose trees died. The partition outlasted the history. Afterwards all 32 failed, and no node had them.

**Cause.** The desk could not know whether the checkpoints below the floor listed its tips. It failed every tip that might have left, without another attempt.

**Invariant.** A stored tip is sent until the chain gives its verdict. Silence decides nothing.

**Fix.** Such a tip is sent again while checkpoints arrive, because the directories list no ID twice. It is then listed, or [shown to be listed already](acceptance-after-the-history.md). Two limits of a first fix are gone:

- It failed the tip after 12 bursts without a return, or 2 minutes in the pool. An independent test lost tips that way on a link that drops large packets. Nodes pass a repeat on to the directories once the floor has passed it,
  so every repeat gets a verdict within the history.
- It renewed a tip that had left for only 4/3 of `message_lifetime_hours`, after which nodes drop its key. So a crash before a weekend failed it. A renewed version is now delivered only by its position, which leaves one way to deliver it twice:
  an original that was delivered early and never listed. Nodes now keep the keys of those whatever their hour, up to the bound of that table. That also protects a tip of which the desk [cannot know that it has left](deferred-tip-expires-unsent.md).

**A damaged checkpoint** was taken for such a gap and never searched again, which failed a listed tip. The outbox must not request it, because that would show a pending tip. So every node now reads its last 256 stored checkpoints
at its start, and fetches those that are damaged. The outbox searches an older one again at each decision, in case the node has fetched it for another reason.

**Tests.** `verdict_test.go` of the outbox, the long fault tests `CellsLostAfterAGap` and `CellsLostAndDeskAwayFor100Hours`, and `TestUnlistedOriginalIsNotDeliveredAgainAfterItsKeyHasExpired` of the inbox.

**Cost.** A tip that was delivered before the gap has further bursts, and each adds exposure, up to the limit of all retries. One whose listing is in an older damaged checkpoint stays pending until the floor has passed it, or a successor is replicated.
After a flood, a node stores up to 65,536 keys for good instead of 57 hours.

**An earlier rebuild counted too.** The rule for a rebuilt index applied after any epoch, if the index had ever been rebuilt. So in such a network, a routine appointment during a long absence failed the desk's tips.
A record now has the first position that can list it, and the rule applies only if the index starts later. The test is `TestIndexThatWasRebuiltBeforeASubmissionLimitsNoRenewalAfterALaterEpoch`.

**A gap that came after the tip's hour had closed counted too.** A desk crashes on a Friday, its cells are lost, and the directories lose their quorum on Sunday. That epoch voids only what follows its base, where the hour was closed,
so the inherited index has any listing of the tip. Such a tip is now renewed, if that is the only epoch since its submission and the outbox was not restored.
The test is `TestGapThatFollowsTheClosureOfItsHourLimitsNoRenewal`, which failed before.
An independent review showed that the guard for a restored outbox was only in memory, so a second start renewed the tip. A restoration now lowers the record's stored first position, and the test restarts twice.

**What remains.** These tips still fail undelivered, and are reported as failed. In each case the network has lost the record that P2 or P3 needs.

- One that may have left its desk, if an epoch [loses listings or the index](renewal-after-rebuilt-index.md) while the desk is away for over 4/3 of `message_lifetime_hours`, or beyond the history with a successor. Neither the directories nor the nodes then have a record of a first delivery, so they would deliver a renewal whether or not there was one.
  Take one run in which the tip's cells were lost, and one in which it was delivered just after its desk had stopped. The desk has the same disk in both. So have all others, once retention and the rebuild have passed the tip.
  Any rule that sends it in the first run thus repeats it in the second. [An earlier version did](renewal-after-rebuilt-index.md), and 6 of 6 readers got the ID twice.
  Only keeping every key at every node for good would tell the runs apart, which takes 100 GB a year at the peak rate.
- One that a release before renewal has signed, once its hour closes. Its ID covers the hour, nodes drop the keys of closed hours, and that release did not store whether the tip had left. The same two runs apply, because a new ID is a new tip to every node.
- A successor of a tip that lies below the floor of a rebuilt index, or was missing at the import. Take a second run, in which the channel has had further tips below the floor, and a restored desk or a dishonest one signs that sequence again.
  The directories have the same state in both runs, and so have readers that have dropped those keys. Listing the tip in the first run thus reorders the channel in the second.
  Sending the predecessors again would need them on the sender's disk, and would deliver them twice.

The first rule is still stricter than its proof where the desk lacks the evidence that the hour had closed before every loss. Nodes keep only the latest base and the latest report of a loss, so a second epoch or such a report hides an earlier one.
The outbox's file has only the latest hour of a tip, so a restart between the renewal and its listing does too. Each would need another stored format.

**Failed attempt: a new ID.** The proofs for the last two cases leave one way out, which is to give up the ID. The commit "Sign a tip that the chain cannot list as a new single tip", which the next one reverts, sends the text with a new key.
The receipt then follows that message. In its test, with a real inbox as the reader, the text arrived in all three runs, and each broke a promise:

| Run | The receipt | The reader |
|---|---|---|
| A release before renewal signed it, and its cells were lost | Accepted | Lacks the receipt's ID and tag, so P1 is false |
| The same, but it was delivered after its desk had stopped | Accepted | Has the text twice, under two IDs |
| A rebuilt index lacks its predecessor | Accepted | Lacks the receipt's ID, and has the text outside its channel |

Reporting the old ID as failed would be true, but a client that then submits the tip again repeats it. That choice is the client's today.

A tip that may have left also fails once [its listing could have expired](../bounded-index.md): after 90 days, and 16.8 million other tips. `TestBroadcastIsRenewedExactlyWhileTheIndexCannotHaveForgottenIt` has that limit.

Expected failure, for the first case: `TestBroadcastWhoseCellsWereLostOutlastsALongAbsenceAndARebuiltIndex`.
