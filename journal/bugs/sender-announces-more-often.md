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

**Two later findings** had the same cause: more bitmap frames and more probe replies from the sender in earlier rounds. The search now repeats each test on the channels whose
candidates never stop (`TestRunningZSeparatesUptimeFromOtherLeaks`). At 0d3c4c4, the two had z = 4.5 and 5.3, and there −0.8 and 0.0. That search reported fewer failed dials to the
sender instead (−7.7, and there 0.0), and the known first-hop cells of single tips (−6.6, and there −5.6).
