# `appoint` failed on a busy machine after one missed call

**Found by** `TestTwoOfSixDirectoriesAreKilledAndReplaced` at a load average of 230, and by an independent test of the operator's tools. Three copies of that test on one shared core failed in 6 of 9 runs, each time for this cause.

**Symptom.** `only 6 of 16 relays answer`, or `cannot get the directory key`, although those relays ran.

**Cause.** A call has 3 s, and a relay that missed one was never called again.

**Fix.** Where the command would fail, it repeats the calls that have timed out, for up to 15 s.

**Test.** `TestAppointmentOutlastsACallThatBusyRelaysMiss`. No repeat of those runs under an equal load exists.

**Cost.** A command that is cut off from most relays fails up to 18 s later.

**`UpdatesLoseNoTip`** failed once at that load too, and no log remains. It passed 5 of 5 runs on one shared core. With six networks on that core it failed in 1 of 9 runs, and later in 6 of 6. With 16 it always failed. Each failure was its limit of 3 minutes. No run showed a lost tip or a failed command.
