# A corrupt leader spent an honest tip's token

**Found by** an independent stress test.

**Symptom.** The leader listed a message of its own with a copy of a tip's token key. Every pool dropped the tip as a double spend, at each attempt.

**Cause.** The sequencer verified no token.

**Fix.** It removes a token whose key has not signed the message's ID. The issuer's signature is not verified there, because the directories change the token key at different moments, and a forged token with a new key harms no other tip.

**Test.** `TestOnlyATokensHolderCanSpendIt`.

**Cost.** One more signature verification per tip with a token, at each directory.
