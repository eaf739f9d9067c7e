# An epoch inherited an index that had no hash

Found by the random fault schedule 32601393. An epoch that rebuilds the index has a zero `IndexHash` in its base, and only its first checkpoint has the real one.
If the operator appointed again before that checkpoint, the next epoch took the same base, and inherited the index that the directories had meanwhile rebuilt. No index matched, so they never signed.

**Fix.** An epoch rebuilds the index if its predecessor was to do so, and has signed nothing.

Test: `no-checkpoints-after-two-replacements.toml` among the kept schedules.
