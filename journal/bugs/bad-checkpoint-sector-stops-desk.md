# One bad sector in the newest file of checkpoints made a desk refuse all tips

**Found.** By an independent test on ext4, whose device failed the reads of one sector until that was overwritten. The desk warned `storage_failed` and answered busy, also after restarts.

**Cause.** A checkpoint and its locators are written into existing pages, which the system must first read. The node repeated that write forever, and saved no progress.

**Fix.** After a failed write, the node overwrites the file's unreadable pages as a whole, with zeros. It fetches the checkpoints on them again. The rewrite after a failed sync had the same mistake.

**Test.** `TestBadPageOfACheckpointFileStopsNoWrite`.

**Cost.** Checkpoints and retention wait for the 15 s after which a read counts as a bad page.
