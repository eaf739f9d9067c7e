# A new signing key on a returned primary undid its standby's revocation

An independent test of the operator's tools found it.

**Cause.** The service took the standby's shorter roster, which its node refuses, for one that a thief withholds.

**Fix.** It publishes nothing while its node refuses a newer roster.

**Test.** `TestNewSigningKeyDoesNotReplaceARosterThatTheNodeRefuses` and `TestFailbackUndoesNoRevocation/PrimaryHasALongerRosterAndANewSigningKey`.
