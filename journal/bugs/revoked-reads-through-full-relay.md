# A revoked desk could read through a relay with a full disk

Found by an independent test of the operator's tools.

A node wrote a downloaded roster to its disk before it applied it. A relay with a full disk therefore kept the old one, and served the revoked desk.
Rosters are now assembled and applied in memory. Another goroutine stores them and repeats a failed write every second, so a disk that hangs delays nothing either.

A relay that restarted before the write had succeeded still served that desk until it had downloaded the roster again. So did every relay that had been down during the revocation.

**Invariant.** A node passes on no tip that it can have received under a newer roster than its own.

**Fix.** A neighbor offers its newer roster before any tip. From then until the download ends, the node offers, pushes and serves no tips, if that roster is in force and its list of revocations differs or is absent. For the tips from before a start,
the progress holds the highest serial that has been in force. The node waits for that roster, or until a quorum of its outbound neighbors has no newer one than its own.

**Rejected.** Serving nobody after a start until a quorum has named its rosters: after a power failure, a minority of the relays could then not give absent desks their history.

**A bug of this fix.** At first, any missing roster stopped a node's tips. In the random schedule 91500192, 12 of 32 nodes lacked one for up to 55 s, and with uplinks of 3 Mbit/s the backlog then delayed answers by minutes, with 4 of 4 seeds.
Most rosters only rotate keys, so the rule now needs a possible revocation (`TestNodeServesMessagesWhileItLacksARosterThatRevokesNobody`). The simulator's updates now carry their empty list, as the operator's do. With a revocation, that delay remains possible.

**Second fix.** The serial was stored with the progress, so a relay whose appends succeeded while its manifest failed served those tips after a restart. So did one that restarted during the roster's download.
The log now syncs no entry before its manifest has the serial, and a node raises that serial as soon as it knows that it lacks a revocation.

**Tests.** `TestRosterIsAppliedWhileItCannotBeStored`, `TestNodeServesNoMessageWhileItLacksTheRosterInForce`, `TestRestartedNodeServesNoMessageBeforeItHasItsEarlierRoster`, `TestNoEntryIsSyncedBeforeTheSerialOfItsRoster` and `TestNodeThatRestartsDuringTheDownloadOfARosterServesNoMessage`.

**Cost.** 8 bytes of the manifest. After a new roster, delivery pauses while the manifest cannot be written. A relay that lacks a revocation counts as one that withholds, which includes one that warns `upgrade_required`.
