# `check` and `plan` ignored the first signal

**Found by** an independent test of the lab.

**Symptom.** After SIGINT, `check` ran to the end and exited with 0.

**Cause.** Signals were caught for every command, but these two took no context.

**Fix.** Both return at once when the context ends. Any command that was interrupted exits with 130, also `sim` during
its estimators.

**Test.** `TestCheckAndPlanEndWhenInterrupted`.
