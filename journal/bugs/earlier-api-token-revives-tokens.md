# Restoring an earlier `api_token` revived its named tokens

**Found.** By an independent test of the clients, on real processes.

**Cause.** A node ignored the tokens of another `api_token`, but kept their files.

**Fix.** A start removes them, and revokes the web sessions of that `api_token`, whose files now name it as a token's file does. Removing a session's record too kept a page from a file from reading the refusal (`TestInboxFromItsFileLoadsNothingFromAnotherListener`).

**Test.** `TestEarlierAPITokenRevivesNoNamedTokenOrSession`.
