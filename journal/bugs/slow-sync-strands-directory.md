# A slow disk during `rotate directory` cut the operator off

**Found by** an independent study of the tests that fail by chance.

**Symptom.** With syncs of 1.5 s, the roster was in force before it was written, and no desk ever got it.
`TestOperatorCommands/UpdatesLoseNoTip` failed in that state in one of five runs on a starved machine.

**Cause.** That of [the interrupted rotation](directory-rotation-interrupted.md).

**Fix.** The same.

**Test.** `TestKeyChanges/DirectoryPassesOnARosterThatIsInForce`.

**Cost.** None beyond that.
