# After a read outage, a desk failed feed tips that it had never sent

An independent test of the core made a desk's reads fail for 40 s with 250 public tips pending. Nearly all then failed, and 244 had reached no other node.

**Cause.** The neighbors' cumulative acknowledgements passed the unreadable entries. The outbox marked those as unconfirmable for good, and took them
for spread once they were readable again. That combination means "delivered and removed", which fails at once.

**Fix.** Being unreadable is no lasting verdict. Such a message is in doubt, as after a flood: it is repeated, and accepted when a quorum says that it holds it.
With that change alone nothing failed, but 133 tips were still pending after 130 s, because trees carry one per second. Now that gossip distrusts such acknowledgements too, all 250 are accepted.

That was incomplete: in 4 of 22 later runs, every node had all 250 tips, but the sender reported 8 to 16 as failed. A tip that was still unreadable after its 4 last bursts, or when a successor had spread, failed.
It now stays in doubt. It is accepted if a quorum holds it at present, and fails only after 20 minutes without one. The script then passed 20 of 20 runs.

**Tests.** `TestAcknowledgementOfAnUnreadableEntryNeitherFailsNorAcceptsIt`, `TestReadOutageThatOutlastsTheLastBurstsFailsNoBroadcast`, `TestDamagedEntryThatAQuorumHoldsIsAcceptedAfterItsLastBursts`,
`TestDamagedEntryWithoutAQuorumFailsAfterTheEvidenceTimeout` and `core/read_outage_fails_unsent_feed`.

**Cost.** A tip whose record is damaged for good, and that no quorum holds, can be repeated for those 20 minutes, and delays the acceptance of its successors as long.
