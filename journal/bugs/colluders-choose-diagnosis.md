# Colluders among five relays could name a desk's cause, and clones went unnoticed

**Found.** The documents listed both as limits.

**Cause.** A desk always asked the same 5 relays. And a process drew its identity once, so a clone of its memory took the
other's notes for its own.

**Fix.** A cause that 5 relays show is decided by 25. Each note has its own random name, and a process remembers its names of
the last 2 minutes.

**Rejected.** A second sample of 5 that is drawn anew each time, which would let the warning flicker.

**Tests.** `TestColludersThatFillTheFirstSampleNameNoCause`, `TestCopiesOfOneMemoryDetectEachOther`. In
`TestFaultIsNotMisattributed/DesksReachAFifthOfTheRelaysByTCP`, 8 of 24 real desks named the wrong cause before the fix, and none after it. The
clones were not run as real processes, because that takes virtual machines.

**Cost.** A cause appears 3 s later, plus the timeout of a dial if relays are silent. A node that has one runs five times as
many checks.
