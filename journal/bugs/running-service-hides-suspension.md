# A running service suspended invitations without a warning

**Found.** By an independent test of the fixes. After `echo 1 > registry.stamp`, joins were refused, but the status had no
`invitations_unconfirmed` after 70 s.

**Cause.** Only a write of the registry stores the suspension, and a refused join writes nothing.

**Fix.** The publisher writes the registry when it finds the signs of a snapshot. That write also records the boot ID again.

**Test.** `TestRunningServiceReportsSuspendedInvitations`.
