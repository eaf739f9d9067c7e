# The times of a desk's disk writes named it as a sender

Found by an independent test of anonymity, on real processes. Every release had it. The simulator cannot show it, because its cores take no time.

**How it showed.** With syncs of 5 ms, an observer that only timed 22 relays' public ports named 19 of 20 senders of single tips, and 8 of 8 senders of channels.
`process_cpu_seconds_total` rose by 26 to 31% while a desk had an anonymous channel. For up to a minute after the erasure, the outbox's modification time was 120 s after the tip's acceptance.

**Cause.** There were two.

- Each change of the outbox caused a write: the first emission, the acceptance, the concealment 5 s later, the erasure 2 minutes later, and each second of an open channel. Every member can compute those moments.
- The node ran with `GOMAXPROCS=1`. A goroutine keeps its processor during a system call until the runtime's monitor takes it, which the timer slack of 4 ms delays. So each sync stalled the core, although it ran outside the core's mutex.

**Fix.** The times of the writes do not depend on the outbox's content. `scheduleWrite` makes one due at each whole second of network time, at every node. A submission, a cancellation and a closure
cause a further one, at a moment that only the client knows. The dirty flag, the periodic write of channels, the retry delay and the daemon's timers for concealment and for the rewrite are gone. The node has 8 processors.

**Result.** On a busy host, the same observers named 0 of 20 and 0 of 8 senders, and with syncs of 50 ms 1 of 20 and 0 of 8. Guessing names 0.9 and 0.4. The metric marked none of three. The check of the modification time assumed a write at each whole minute,
so it now marks every desk, idle or not. A copy that compares the sender with the idle desks fails before the fix and passes with it.

**Options that were rejected.**

- Keeping the idle desks' schedule of a minute would have delayed acceptances, the concealment and the record of the charges by that long.
- A phase of each node's own would have shown in the time of its reports, and so in a channel that sends on acceptance.
- Two processors are too few: the log, the outbox and the mixed headers can block at once.
- `runtime.entersyscallblock` would hand over the processor at once, but needs a link to the runtime's internals around every system call.

**The adversary had to follow.** The positive control `late-acceptance-warm` fell from 12 to 32% to 7% on four seeds, because the colluders' marks ended before the later report.
With the wait for the write in `observation.AcceptanceDelay`, they name 23 to 30% again on three seeds; half of that wait gave 15 to 28%.

**Cost.** An outcome is reported 0.5 s later on average. A crash can lose the last second of charges, and the note that a tip has left. Every node writes about 16 KB and syncs three times a second.
[The cost of the fixes](../cost-of-the-correctness-fixes.md) has the CPU time.

**Tests.** `TestSenderWritesAtTheSameTimesAsAnIdleNode`, `TestWriterConcealsReportedReceiptsWithoutAWriteOfItsOwn` and `TestNodeRunsWhileAllItsWritersBlock`.
