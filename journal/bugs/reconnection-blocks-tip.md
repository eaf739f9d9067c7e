# A member that kept reconnecting held a tip from chosen relays

An independent attempt to break [the fix for withdrawals](repeated-withdrawal-blocks-tip.md) found it: the member closed its link instead of withdrawing.

**Cause.** Only a withdrawal counted as a failure to supply. **Fix.** So does the end of a link with an open request.

**Test.** `TestRepeatedReconnectionDelaysNoMessage`.
