# The upgrade test failed on a busy host

**Found by** a run of `.ci/run`, in which an earlier release's `join --relay yes` measured 13.1 Mbit/s and refused.

**Cause.** Those releases time one short transfer, once, and CI runs the upgrades beside the fault tests and the race detector.

**Fix.** The tests repeat an earlier release's `join` after that refusal alone, as its user would. The present release repeats the measurement by itself, and gets no second try.
With the first release and a link that was limited to 13 Mbit/s for 8 s, one `join` was refused, and the repeated one succeeded after 8.2 s.

`.ci/run` also passed when it had skipped the fault tests or an upgrade. That now fails, except in a shallow clone, which cannot have the earlier releases.
