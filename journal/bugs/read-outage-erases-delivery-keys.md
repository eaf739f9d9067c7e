# A read outage erased delivery keys

Found by an independent check of recorded histories.

With 40 s of `EIO` while retention flushed keys, `mergeKeys` skipped the unread blocks and deleted the intact file. A reader later got half of its tips twice; see [the account of failed reads](read-outage-hides-intact-tips.md).

A merge now fails with the read error, and leaves out a file with a bad page unless the indexes still have all of its keys.

Tests: `TestUnreadableKeyFileLosesNoKey`. `TestKeyFileWithBadPageIsRebuiltFromTheIndexes` passed before too, and guards the repair.
