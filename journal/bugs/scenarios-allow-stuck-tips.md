# Scenarios allowed stuck tips and needless gaps

**Found by** a review of the checks.

**Symptom.** Eight scenarios set `allow_pending`, under which `--defect never-accept` passes. Most others lacked
`require_recovery`.

**Cause.** Their drain limits were shorter than their backlogs, and the setting hid that.

**Fix.** Every scenario but the controls demands recovery, and the eight have a drain limit of 300 s.
`anonymity/long-outage.toml` is exempt, because its tips are meant to fail.

Thirteen anonymity scenarios later got `allow_pending` again, so as not to await deferrals of hours. They need neither setting for that: the checker excuses a tip that has met an outage while its sender announces the deferral.

**Tests.** `TestShippedScenariosDemandRecovery` and `TestAnonymityScenariosAllowNoStuckTips`.
