# On a nearly full disk, a feed's refused submissions blocked erasures

An independent test of the clients found an accepted tip's ID on disk after 180 s, and could not close its channel.

**Cause.** Each failed write postponed the next by a second, unless that had a submission. With more frequent submissions, every write added a record, and so none could use the reserve.

**Fix.** Only the failure of a write without new records causes that pause.

**Cost.** Each refusal causes a second write, whose success ends the warning `storage_failed`. A closure or acceptance that shares a write with a refused submission is still undone, and has to be repeated.

**Tests.** `TestRefusedSubmissionsDoNotPostponeAnErasure` and `TestFullDiskKeepsNoTraceOfASender/FeedIsRefusedMeanwhile`.
