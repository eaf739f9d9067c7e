# Two forgers gave readers false gaps

An independent attempt to break the first fix of [the false gaps from one forger](forged-orphans-cause-time-gaps.md) found it. That entry has the cause, the fix and the test.
