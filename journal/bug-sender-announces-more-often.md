# A sender seemed to announce its own message more often

**Found by** the leak search.

**Symptom.** One finding of 0.002 bits had no known cause.

**Cause.** It is uptime, which the leak budget already counts. The search draws two candidates that run at a channel's
first submission. The sender must still run at each attempt, and the other candidate need not. In one run of
`leaks.toml`, 2,556 senders announced their message to a colluder, where the peers that had run 20 s earlier predict
2,398 (z = 9.6). Among the peers that ran until 3 s after the release, 2,683 did, and 2,673 are predicted (z = 0.9).

**Fix.** Nothing changed in the node. The threat model no longer lists it as a leak of its own.

**Test.** None; the figures come from `--export-dir`.

**Wrong guess.** We suspected that a sender is never its own leaf. That would make it announce less.
