# A returning desk fetched up to 1,024 old tips ahead of new ones

**Found by** a fault test whose desk had 1 Mbit/s, and delivered nothing for a minute although its link was full.

**Cause.** A neighbor sent all its recent heads if they listed at most 1,024 tips, and the tips of every head are urgent.

**Fix.** That bound is now 128. With 800 kbit/s and 980 missed tips of 4 KiB, a new tip arrived 11, 17 and 21 s after its acceptance before the fix, and by its acceptance in two runs after it.
Treating a late head's tips as history was not tried, because a slow desk also gets new heads late.

**What remains.** A desk that is at most 32 checkpoints behind still gets them all as heads.

**Test.** `TestSlowDeskSendsAndCatchesUp/NewTipPrecedesAShortHistory`.
