# Closing the terminal skipped the erasure

An independent test of the sender closed the terminal of `treecast node` just after a 201. In 12 of 15 trials the process died with the tip's ID and tag in its outbox.

**Cause.** A hangup delivers SIGHUP twice, from the shell and from the kernel. `newSignalContext` restored the default action after the first signal.

**Fix.** SIGHUP and SIGTERM stay caught until the command returns. A doubled Ctrl-C had the same effect, so SIGINT forces an exit only from 5 s after the first signal.

**Test.** `TestRepeatedSignalDoesNotSkipTheCleanUp`.

**Cost.** A hung command needs a later SIGINT, or SIGKILL. A second SIGTERM no longer ends it.
