# A restored snapshot revived a cancelled invitation

**Found by** an independent test of the operator's tools.

**Symptom.** The invitation admitted a desk, without a warning.

**Cause.** A snapshot restores the revision file too, and a cancellation left no trace in the network.

**Fix.** Each cancellation causes a roster, so an older registry [meets a serial that it did not
sign](snapshot-undoes-revocation.md), and admits nobody until `recover`. That cancels all invitations, now in an undo too.

**Test.** `TestEachCancellationCausesARosterThatASnapshotLacks` and `TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork`.

**Cost.** One roster per cancellation, at most one per activation delay. A cancellation that no roster has followed yet is lost
with the host.
