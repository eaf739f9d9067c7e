# U+FFFC had no label and no warning

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](joiners-hide-marks.md).

**Test.** `TestFindCharacters`.
