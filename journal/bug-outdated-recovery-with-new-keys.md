# A recovery from outdated rosters with a new signing key can undo revocations

**Found by** a review of the fixes, by reading. **Open**.

**Symptom.** Members refuse the restored directory node, `recover --roster` gets an outdated copy, and the signing key is
replaced. If the operator copies the next roster to a member, it replaces the later ones.

**Cause.** The directory node cannot ask the network, and a new signing key's serials exceed all earlier ones.

**Fix.** [The fix without a new signing key](bug-recover-undoes-revocation.md) relies on the serial, so it does not cover this.
Each roster would have to name its predecessor, which nodes that skip serials cannot check. `recover` prints the serial to compare
at that member first.

**Test.** `TestRecoveryFromAnOutdatedRosterWithNewKeysUndoesNoRevocation`, as an expected failure.

**Cost.** None.
