# A partition of TCP alone lost accepted tips

An independent test of the receiving side found it. With TCP cut between 6 and 14 relays for 75 s, both sides accepted tips, and after the
heal each side lacked those of the other, without a gap.

**Cause.** There were two. Probes are datagrams, so both sides proved a majority. And every later link began at the stored `CompleteUntil`,
so one wrong claim of five neighbors was permanent. Lying neighbors and a failed review after a flood had that second cause too.

**Fix.** Each uniform link now lists its peer's log from a cursor that only that peer's listings advance (`compare.go`). A liar can falsify only its own
cursor. A node whose links or dials fail also dials uniformly sampled relays, and loses its majority if most fail (`reachability.go`).

**Test.** `TestMinorityOfATCPPartitionHasNoEvidenceAndLosesNothing`, `TestOneHolderRestoresWhatAQuorumMadeANodeSkip` and
`TestMessageThatOneRelayHoldsSpreadsAfterAFlood`.

**Rejected on paper.** Counting only the failed dials of the 32 candidates needs no further dial, but at the fault bound half of them are faulty for
6% of the nodes, which could then never accept. Comparing freely right after a flood would revive the messages that died out, and with them strict
mode, so its rules apply for 16 more minutes.

**Cost.** In the long run each message is listed by all 32 candidates: about 290 bytes and 32 lookups, capped at 8,192 lookups a second. Ingress in
`peak.toml` at 1,000 peers rose from 2.32 to 2.35 bytes per payload byte, but that run is shorter than a rotation. The cursors are not stored, so each
start lists the neighbors' whole logs at that capped rate. Recovery follows the rotation of links and can take minutes. If TCP is dropped silently,
a node with five neighbors on its own side can still accept for about 6 s; those tips spread after the heal.
