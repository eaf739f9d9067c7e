# A recovery from outdated rosters with a new signing key undid revocations

**Found by** a review of the fixes, by reading.

**Symptom.** Members refused the restored directory node, `recover --roster` got an outdated copy, and the signing key was replaced. The
roster that the operator then copied to a member replaced the later ones, and a revoked desk read new tips.

**Cause.** The directory node cannot ask the network, and a new signing key's serials exceed all earlier ones.

**Fix.** That one roster names the serials that it skips, in an optional extension field, and a member that holds one of them refuses it,
[after a restart too](restart-adopts-refused-roster.md). `recover --roster` then takes that member's rosters, although their serials are
below its own.

The first account held this to be impossible, because nodes that skip serials cannot check a predecessor. They can check a range. Signing
the next serial with the new key would need no field, but a thief of the old key could then answer with the serial after it.

**Test.** `TestRecoveryFromAnOutdatedRosterWithNewKeysUndoesNoRevocation`, and `TestRestorationUndoesNoRevocation/OutdatedRostersBeforeANewSigningKey`.

**Cost.** Nodes of earlier releases skip the field, and still accept the roster. If a thief publishes between `recover` and the copy, the
operator has to repeat both, as was already so if that roster added a member. Those repeats [had no bound at first](stolen-key-blocks-recovery.md).
