# A successor that was delivered without its listing reordered a channel

**Found by** an independent test with a misbehaving member, after a review of the core had suspected it.

**How it showed.** A member had sequences 1 to 5 listed, and the directories set a second sequence 2 aside. The member then offered that one to two desks under a false hour, so
their neighbors never asked for a second verdict. After 10 s they delivered 1, 2, 3, 4, 5, 2, while all directories ran. Without directories, a plain offer did that at every desk.

**Cause.** A node delivered a successor or a renewed tip after 10 s without a verdict. Only the directories' index shows whether a sequence is free, or whether another version has been listed. The same path
delivered [both tips of a restored desk](machine-snapshot-reuses-sequence.md), and [a renewed tip whose key readers had dropped](sender-repeats-own-id.md).
It did not keep its promise either: an idle channel, one undeliverable feed or 4,096 orphans stopped channels during an outage.

**Fix.** That path is deleted, and `inbox.NeedsListing` names the tips that wait. Original first tips are still delivered at once, so that a corrupt directory cannot stop every tip. Tips now wait for long, which needed three more changes:

- A node with a full buffer discards a successor, and a link offered each tip once. A tip could thus stay at its sender's neighbors until a link was replaced. Nodes now offer overdue buffered tips again while checkpoints arrive.
- A desk with a gap dropped tips of the gap's hours after a minute, and their senders repeated them. That minute now counts only while checkpoints arrive.
- A first tip that awaits a read of the keys, or 10 s at a desk with a gap, may use the buffer's reserved half. A full buffer would otherwise have discarded it.

**Rejected.** Checking the refusal by the body's hour stops only this one schedule. Evicting orphans for other tips gains nothing, because a member can fill the buffer with a valid channel.

**Cost.** Without a quorum of directories, channels pause, and one new tip in 256 waits. The buffer is full after 4,096 such tips, which is 3.4 minutes of one feed at 20 tips a second.
While tips are overdue, a full buffer's repeated offers take about 10 KB/s of each link (calculated).

**Tests.** `TestSequencesOfATagDoNotFallWithoutAVerdict` and the others in `core/inbox/waiting_test.go`, `TestReturningDirectoryListsABacklogOfSuccessorsThatExceedsItsMemory`, and the fault test `TestSuccessorsAwaitTheDirectories`.
