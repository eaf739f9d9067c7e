# One bad sector in the watermark hid every later loss of the log

**Found.** By an independent reading of the store's fixes.

**Cause.** An unreadable watermark was left in place, and so never written again.

**Fix.** After 15 s of failures while the disk serves other reads, the file is renamed and a new one begins. A loss that only
the old file recorded stays unnoticed.

**Test.** `TestBadSectorInTheWatermarkHidesNoLaterErasure`.

**Cost.** None.
