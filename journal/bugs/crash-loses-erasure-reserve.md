# A crash during a write on a full disk lost the erasure's reserve

An independent attempt to break [the earlier fix](other-writer-takes-erasure-reserve.md) found an accepted tip's ID in the outbox after 135 s.

**Cause.** After a kill during the exchange, a temporary file held the reserve's blocks. The restart removed it, and the other program took them.

**Fix.** Without a reserve, that file is overwritten with zeros and becomes the reserve, unless it is still a link to the outbox. That has no measured cost.

**Test.** `TestCrashDuringAnExchangeKeepsTheReserve`.
