# After a retraction with a mistyped secret, the repaired file refused the real one

**Found.** By an independent test of the clients. The fix that records a retraction in the secret's file caused it.

**Cause.** That line did not say for which secret it held.

**Fix.** The line has the secret's checksum, and counts only for that secret. The web inbox now shows a checksum with each new secret too.

**Test.** `TestRetractionWithAMistypedSecretDoesNotMarkTheRepairedFile`.

**Cost.** None.
