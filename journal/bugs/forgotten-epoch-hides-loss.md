# Replaced directories continued their epoch after a loss of most disks, and a tip was lost without a gap

**Found by** an independent test of the operator's tools.

**Symptom.** Three of four directories are down and get replaced, and a tip is accepted. All other relays lose their data, and the three return. They sign on in the old epoch, `status` reports nothing, and `appoint` gives no gap.

**Cause.** The operator's record had the later epoch, but `appoint` used it only if no relay had any.

**Fix.** `appoint` applies the rule for a lost quorum to a recorded epoch that no relay has, from that epoch's base on. It also keeps that epoch's own gap, and takes its directories for the present ones.
The service warns `epoch_unknown` once the earlier epoch has outlasted the record by 20 s.

**Tests.** `TestEpochThatNoRelayHasGivesAGapUnlessItCannotHaveRun` and `TestOnlyLateCheckpointsOutlastARecordedEpoch`.

**Cost.** An interrupted `appoint` that had decided on a gap gives one at its repetition too.

**Limit.** The gap comes only with that `appoint`, because an epoch needs the offline key. [Nothing records the loss](lost-record-of-epoch-hides-loss.md) if the operator's state is lost too, and its backup precedes the epoch.
