# A flood made the audits take honest relays for colluders

**Cause.** An [audit](../countersigned-bitmaps.md) assumed that a working relay loses a probe only to a faulty parent or child. Colluders can also overflow the batches on the probe's path, and honest relays then discard it.
A corrupt monitor could take the highest result of five countersigners. It could keep that one for good, because a completed audit counted until the next, and one second with a longer list restarts that.

**Fix.** A probe counts as passed if the parent or the child reports a full batch, or the audited relay as many cells as one edge can carry. A completed audit expires after three times its duration.

Each row is one run of `flooded-audits.toml`, in which the monitor leaves out no colluder, so the true level is 0.

| Build and warm-up | Countersigners' audits above level 0 | Longest channel | Named, with the upper end |
|---|---|---|---|
| Before, 90 s | 6 of 25. One gave level 2 in second 79, and no later one completed | 9 | 0.8% (1.6) |
| Before, 200 s | 10 of 55, all at level 1 | 6 | 0.8% (1.4) |
| After, 200 s | 0 of 55 | 5 | 0.5% (1.0) |

So channels were charged too little, but no run broke P4. Short runs with 10% offline instead of 15% completed no audit with a false level. With the fix, no channel of `excluded-droppers.toml` ended early.

**What remains.** A flood can lower the level, which shortens channels. Colluders can still use up the parent's edge with cells that fail to open, without filling its batch.
By estimate that loses up to a fifth of the probes, which the audit's margin covers. No script tries it.

**Tests.** `TestAuditLevelStaysBelowTheShareOfAbsentColluders` and `TestMonitorCannotKeepAnOldAuditByRestartingTheLaterOnes`.
