# `rotate` left a placeholder's key valid

A review suspected it.

**Cause.** After a recovery the name had no entry, so the desk joined as a second member.

**Fix.** `rotate` refuses such a name while placeholders exist.

**Test.** `TestRotateRefusesANameThatMayBelongToAPlaceholder` and `commands/rotate_misses_placeholder`.
