# A flood blocks restarted desks while a new monitor lacks the token key

Found by the random fault schedules 33302850 and 33400800.

**Open.** After a replacement of directories, the new monitor has no grant of the token key until the next roster. The operator's node issues tokens meanwhile.
If that node is down, a desk that restarts during a flood gets no tokens, and its tips stay pending until the flood ends or the node returns. Nothing is lost.

The operator's service publishes that roster by itself, so a real network needs the loss of that host right after `appoint`. The simulator's operator never publishes it.
Another directory with a grant could issue instead, but in 33400800 all six were replaced.

Expected failure: `TestOpenSchedulesKeepThePromises`.
