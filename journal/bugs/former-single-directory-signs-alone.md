# The first epoch's directory could go on signing bitmaps alone

**Cause.** A bitmap needed no second signature if its own epoch had one directory. Every network starts with such an epoch, whose directory stays known after four are appointed.
If that directory was the monitor and never signed for the new epoch, nodes took its new bitmaps for the old one. It could release them late and claim any audit level, and it did not count as faulty.

**Fix.** One signature suffices only while the newest epoch has a single directory too. A node keeps the bitmap that it had before the appointment.

**Test.** `TestFormerSingleDirectoryCannotSignAlone`.
