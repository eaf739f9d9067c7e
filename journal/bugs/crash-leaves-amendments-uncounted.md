# After a crash, the reserve had no room for the last amendments

**Found by** an independent test of [the reserve's growth](catch-up-outruns-reserve.md), from reading.

**How it showed.** In a test of the store, a node logged 300 amendments and crashed. A backlog then filled its disk. Retention could not write the archive, so it removed nothing, and the disk stayed full.

**Cause.** The manifest counts each segment's amendments, but is saved only now and then. Recovery found the later records, and did not count the amendments among them.
A sixteenth of the log was to cover those, which is too little for a burst. A commit on the full disk then truncated the earlier process's larger reserve.

**Fix.** Recovery reads the records that the manifest lacks, and counts their amendments. An unreadable record counts as one.

**Test.** `TestReserveHoldsTheAmendmentsThatPrecedeACrash`.

**Cost.** A start after a crash reads those records once, which is at most one segment of 64 MiB.

| Other option | Verdict |
|---|---|
| Never truncate the reserve below its size at the start | Later amendments would use up that surplus, because the reserve grows only beyond its computed size |
| Count every recovered record as an amendment | After a crash, a disk that just suffices would lack up to 20 MiB |
