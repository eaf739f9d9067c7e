# On a nearly full disk, an accepted tip stayed in the outbox

An independent test of the sender left 12 KiB free. The node answered 201, warned of nothing, exited with 0, and kept the whole tip. After a restart it would
have been pending again, although the client package calls "accepted" final.

**Cause.** An erasure replaces the file and needs free space. The core reported outcomes that it could not store, and the daemon dropped the errors.

**Fix.** Storing a tip also reserves the space for its erasure, in `outbox.reserve`. That file becomes the temporary file by a rename; deleting it first would let the
log take the space. An outcome is reported only once it is stored. While writes fail, the status warns `storage_failed`, and a stop exits with 1. The
metrics omit that warning, because its start could show a submission.

The first version held an unstored acceptance until the disk worked again. Random schedule 426 then reported it 40 s into a minority partition. A failed write
now undoes the acceptance, so that it needs new evidence (`full-disk-ends-in-a-partition`).

**Tests.** `TestFullDiskAllowsAnErasureButNoNewRecord`, `TestAcceptanceIsReportedOnlyOnceItIsStored` and `TestFailedErasureIsReported`.

**Cost.** The outbox takes twice its size plus 16 KiB. On a file system that copies on write the reserve may not help, and the tip then stays pending.
