# `catching_up` was false while the log was incomplete

Found by an independent campaign of random faults, on real processes.

**How it showed.** `search` and `replies` printed nothing and exited with 0 although a matching tip had been accepted long before: in a minority partition, on a full disk,
in the first status after a pause, and at a desk that was still joining.

**Cause.** The flag was the absence of known symptoms. Neighbors with the same stale head, a tip that was appended but not synced, the time of the last event before a pause and a zero value all showed none.
The commands also took a failed request for the status for a complete log.

**Fix.** The log counts as complete only on present evidence, in `core/node/completeness.go`: within the last 6 s the node has had the network's newest head, and all its positions are synced.

- A head's own signed time is such evidence, because a later tip is accepted at least 2 s after it.
- If no successor follows, the node cannot tell an outage of the directories from a partition. Its neighbors then count only after the probes have proven a majority since the successor was due.
  The test for readiness can take half a minute to notice a partition, and at the fault bound the ordinary probes never suffice for a proof, so the node enlarges its batches until it has one.
- The neighbors do not count while over about a third of the replies to probes show a later height or another epoch. The first fix lacked this rule, and an independent test of it found that a partition of TCP alone
  passed the proof, which uses UDP. A window of 32 replies then dipped by chance with 9 of 21 relays cut off, so a capped score replaced it. Liars can only make a node report a catch-up needlessly, and only while no heads arrive.
- A pause of over 2 s, or a step of the wall clock, discards the evidence.

Readiness and the warning `backlogged` are unchanged, so nothing that a sender does depends on this.

**Cost.** One proof of a majority per node when the checkpoints stop. A desk that is always over 6 s behind always reports a catch-up, and so does one that has seen conflicting checkpoints.

**Tests.** `TestIncompleteLogIsNeverReportedAsComplete` found 7 to 3,900 wrong statuses under each of four faults before, and fails for a cut of the links without the rule on replies. `TestLogIsReportedAsCompleteWithOrWithoutDirectories` and `TestJoiningDeskReportsNoCompleteLog`.

**Later.** With 11 of 24 relays cut off, one node's score was below the threshold by chance for half a second, and the test failed. The rule now holds until the score is back at 0.
