# Readers that were revoked since a backup gave every desk a gap

**Found by** an independent test of [the count of earlier relays](pending-roster-hides-loss.md), which caused it.

**Symptom.** Four readers are revoked after the backup of a single directory with four further relays. Its host is lost while another roster is pending. After `recover` and `appoint`, every desk had a gap, although nothing was missing.

**Cause.** The restored host never sees the rosters in between, and a revoked entry does not show whether it has relayed. So those members counted as lost relays.

**Fix.** A member needs a new key to become a relay, and a revoked entry keeps its key. So a reader of the backup that still has its key does not count.

**Failed attempt.** An earlier version counted no revoked member, and lost an accepted tip without a gap.

**Test.** `TestUnknownRosterMayListEachMemberWithANewKey`.

**Limit.** [Readers with a new key](new-readers-cause-a-gap.md) still count.
