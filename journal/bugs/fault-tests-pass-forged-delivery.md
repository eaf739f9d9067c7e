# The fault tests' checker passed a forged delivery

**Found by** an independent review of the checks, with constructed logs.

**Cause.** `CheckPromises` skipped each message without a record, because commands and scripted members make those. It permitted a retention gap at the start of any log, and that gap excused every earlier tip.
A firewall rule or a bandwidth limit suspended P1's deadline at every node that it named.

**Fix.** A delivery must be a recorded tip, a command's argument, a scripted member's message or a payload that the test names. Only a restored log may begin with a retention gap, which excuses as many tips as it has entries.
A rule against under a third of the nodes exempts only those. A link of 10 Mbit/s keeps the deadline for new tips.

**Test.** `TestEachViolationIsFound`. The last two changes have no test of their own.
