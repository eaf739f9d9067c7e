# Partly open: a tip failed undelivered because its sender had missed checkpoints

First seen in a fault run with a history of 15 s. An independent campaign of random faults found the cause.

**Symptom.** A desk stored 32 tips in the first seconds of a partition, whose trees died. The partition outlasted the history. Afterwards all 32 failed, and no node had them.

**Cause.** The desk could not know whether the checkpoints below the floor listed its tips. It failed every tip that might have left, without another attempt.

**Fix.** Such a tip is sent again while checkpoints arrive, because the directories list no ID twice. It is then listed, or [shown to be listed already](acceptance-after-the-history.md). It fails as unconfirmed only if the network ignores it:
after 12 bursts without a return, or 2 minutes in the pool without a verdict. Bursts beyond the fault bound do not count, and those of an overload count less. `core/outbox/gap.go` has all of these rules.

**A damaged checkpoint** was taken for such a gap and never searched again, which failed a listed tip. The outbox must not request it, because that would show a pending tip. So every node now reads its last 256 stored checkpoints
at its start, and fetches those that are damaged. The outbox searches an older one again at each decision, in case the node has fetched it for another reason.

**Tests.** `verdict_test.go` of the outbox.

**Cost.** A tip that was delivered before the gap has further bursts, and each adds exposure.

**What remains.** These tips still fail undelivered, and are reported as failed:

- One whose 12 bursts after the gap are all lost, as on a link that drops large packets. An independent test showed that on real processes. Nodes now pass a repeat on to the directories, so only a damaged
  checkpoint or a voided listing should still need that limit. Removing it for the other gaps has not been tried. Expected failure: `TestBroadcastWhoseCellsAreLostAfterAGapStaysPending`.
- One that has left its desk, if the desk is then away for over 4/3 of `message_lifetime_hours`. Nodes may have delivered it early and dropped its key, so a renewal could be delivered twice.
- One that a release before renewal has signed, once its hour closes. Its ID covers the hour.
- A successor of a tip that lies below the floor of a rebuilt index, or was missing at the import. Listing it would change the directories' state function, which all directories of an epoch must share.
