# `check` measured anonymity from a part of the colluders

**Found by** an independent test of the lab.

**Symptom.** Without 2 of 4 colluder logs, `named_share` fell from 21% to 12%, and the report did not say why.

**Cause.** A log named neither its colluder nor its time, so a missing one looked like one that saw nothing.

**Fix.** It has both. If a colluder's process has no log within 5 s of its end, P4 is in `not_checked`. A violation that
the remaining logs show still counts.

**Test.** `TestSampledStreamsCatchWeakNetwork`.
