# A watermark that one start could not open hid the loss of the log

An independent test of the store suspected it by reading, and real processes confirmed it.

**Cause.** After any read error but a [bad sector](bad-watermark-hides-erasures.md), the node ran as if it had lost nothing. Once its log had grown again, no later start could tell.

**Fix.** The start fails with the file's name, as it does for an unreadable manifest.

**Tests.** `TestUnopenableWatermarkHidesNoErasure` and `core/unopenable_watermark_hides_erasure`.

**Cost.** A node whose watermark belongs to another user stays down until that is corrected.
