# The lab ignored six explicit settings

**Found by** an independent test of the lab.

**Symptom.** `rollback_s`, `burst_window_s`, `payload_size` and `hosts` of 0, `merge_layer` with `--fanout`, and
`--behavior` without colluders changed nothing.

**Cause.** Zero stood for an absent key, and `--fanout` reset the layers after the file had been read.

**Fix.** A default applies only if its key is absent, `--fanout` keeps the file's own layers, and behavior flags without
colluders are refused.

**Test.** `TestExplicitZeroIsNotReplacedByADefault`, `TestFanoutOverrideKeepsExplicitLayers`, `TestBadInputExitsWith2`.
