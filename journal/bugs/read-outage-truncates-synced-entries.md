# Read errors during recovery deleted synced entries

Found by an independent test of the receiving side.

After a kill, a start with 35 s of `EIO` truncated four synced commits, so a cursor got 410 and the tips came twice. Recovery took the zeros of a failed read for a torn tail; see [the account of failed reads](read-outage-hides-intact-tips.md).

`recoverSegment` now fails with the read error and changes nothing. The same mistake told users to delete `inbox/` for an unreadable manifest, and overwrote an unreadable watermark; neither happens now.

Test: `TestRecoveryTruncatesNothingThatItCannotRead`.
