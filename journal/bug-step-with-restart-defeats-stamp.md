# A backward clock step with a restart can make a repeat a second broadcast (open)

**Found.** By the author of [the earlier fix](bug-clock-step-defeats-stamp.md), by reading. It needs an HTTP client that repeats a
submission over two minutes after its acceptance, a restart, and a backward step of over a minute. Either all clocks of the network
step, or the stamp is from before the node's synchronization. `send`, the Go client and the web inbox also measure the age themselves,
so their own repeats are safe.

**Cause.** Uptime does not continue across a restart, and in those cases the other two clocks of the stamp are wrong or missing.

**Options.** Answering 410 after every restart would leave each submission that a restart interrupts unknown, to guard against a rare
double fault. Storing when the last key was erased would show a seized desk's last tip. Storing the total uptime every few seconds, at
every desk, would work, but needs a new file and constant writes. None was built.

**Test.** `TestClockStepWithARestartMakesNoStampYounger`, an expected failure.
