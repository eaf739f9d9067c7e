# A directory that could not report was shown as `live`

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** Two of four directories crash, and one returns behind a firewall that drops its UDP. `directories` showed three as `live`, while no tip was accepted.

**Cause.** A directory without a confirmed time sends no reports. The survey noticed that only from its lag behind the head, which stands still if the quorum needs that directory.

**Fix.** The directory says that it cannot report, and is shown as `stopped` with that cause.

**Test.** `TestDirectoryThatCannotReportIsNotLive`.

**Cost.** A directory is `stopped` for the few seconds after a restart in which it confirms its time.
