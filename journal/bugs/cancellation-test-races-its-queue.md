# The test of cancellations failed on a loaded machine

**Found.** `TestQueuedTipsAreCancelledOnlyByTheirToken` failed once at a load average of 230.

**Cause.** The test, not the node. It kept two tips at their desk by queueing 24 others, which leave within about 12 s, and had to start three processes in that time.
With four copies of it and 24 busy loops on one core, 5 of 8 runs failed: the tip had left, so `retract` rightly sent a retraction.

**Fix.** It stores 192 tips over 8 connections, which take about 100 s, and cancels them afterward. Its checks are unchanged, and 8 of 8 runs pass on that core. Two tests of the inbox had the same race, and use the same queue.

**Failed attempt.** With one connection for each tip, 2 of 8 runs on that core lost a connection before its request.
