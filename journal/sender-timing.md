# What the timing of a node shows

**Problem.** The simulator has no CPU time, so it cannot show whether a node's work depends on its secrets. Two suspicions were open. A
prototype of the one-round trees took longer for more copies, whose count is their main noise. And `treecast send` queries its node every
200 ms until the acceptance, under the mutex of the core.

**Method.** `BenchmarkSenderTiming` in `bench/timing` runs 14 processes with the trees of 50,000 members and rounds of 325 ms. The observed
node has one core to itself. A tap before every other node dates its datagrams with the kernel's clock, and one member probes it every 10 ms.
The benchmark peels each tree with all members' keys to learn its secrets, and draws for each round whether a client submits or queries.
It then regresses five signals on four secrets, and fails beyond four standard errors. One signal is measured inside the process: the tick
that builds the tree. No neighbor can time that more exactly. Two controls plant leaks of some milliseconds, which the benchmark must find.

**Results.** These are three runs with 2,024 trees in all, on a busy machine, before the fix below. Each cell is the slope in µs with its
standard error. The queries were in 1,353 of those rounds.

| Signal | Per copy | Tip | Query of a receipt | Query of the status |
|---|---|---|---|---|
| First root cell | -10 ± 15 | +38 ± 43 | +138 ± 51 | +5 ± 51 |
| Last root cell | -2 ± 6 | -14 ± 17 | -15 ± 18 | +2 ± 18 |
| Latest poll of the round | -8 ± 4 | +5 ± 11 | -18 ± 12 | -8 ± 12 |
| Slowest reply to a probe | -30 ± 16 | +10 ± 48 | +16 ± 56 | -12 ± 56 |
| The tick that builds | +1.3 ± 1.1 | **+15.0 ± 3.2** | -8 ± 4 | -4 ± 4 |

- **The root cells show neither secret.** They leave on a timer, 15 ms after the round's start.
- **The queries did not show.** The benchmark would have found about 50 µs in the latest poll, or 220 µs in the slowest reply. The +138 µs is not
  their effect, because 19 of 20 queries follow the root cells. All three runs drew the same rounds, so a common drift is the likely cause; each run now draws its own.
- **The building tick showed the tip,** against a deviation of 60 to 80 µs. The outbox's work for an attempt and the copy of the tip are the
  likely causes. Each run alone stayed under the threshold. The leak was hidden while that tick also did the key agreements, with a deviation of 630 µs.

**Fix.** Equal work in the outbox would be hard to keep, so the driver pads that tick to 2 ms, and sends and reads nothing meanwhile. That costs
one wake-up per round. The signal now lasts until the tick's output has left.

Eight later runs with 6,512 trees all passed, and both controls were found. The tip's slope was +5 ± 6 µs, from -34 to +46 in single runs. The machine was
saturated, so that fits zero but does not rule out the earlier 15 µs. Only a unit test of the driver shows the padding exactly. The receipt's +138 µs did not recur.

Eighteen further runs of `d2121cda` and its successors, with 5,900 trees on a machine that was not saturated, all passed. Their pooled slope for the tip was -12 ± 4 µs. That
excludes the earlier +15 µs, but it is 2.8 standard errors from zero. The submission in the previous round may be its cause, which was not tested. One run of `fe90c6fc` with 595 trees passed, and found both controls.

**Not covered.**

- A host that needs over 2 ms for the tick is not padded. Neither is a round whose bitmap changed after its planning, which takes 4 ms.
- Every other tick also visits the pending tips. An observer who averages hundreds of ticks might see that.
- The client ran on another core than the node. On a shared core its own work could delay a poll.
- The disk write of a submission was left out, because only a client's request causes it and it is known to differ.
