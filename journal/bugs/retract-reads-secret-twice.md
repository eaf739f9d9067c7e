# `retract` found no secret in a pipe

**Found.** By an independent test of the clients, with `--secret-file <(gpg -d FILE)`.

**Cause.** The command read the file twice. Every command also appended its counts to the pipe, which discarded them or blocked.

**Fix.** It reads the file once. A command prints the lines that it cannot append.

**Test.** `TestRetractTakesItsSecretFromAPipe`.
