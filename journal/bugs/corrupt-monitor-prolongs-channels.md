# Partly open: a corrupt monitor could prolong or mark a channel, and keeps its role

**Found by** reviews of the monitor. One directory may be corrupt, and it can arrange to become the monitor while the operator's node is down.

## Fixed: evidence that no account counted

- **It could list offline relays as online.** A channel then paid for too little uptime, and reached 15 tips among 1,000 desks where fast churn permits 9.
  Now only a bitmap of the operator's node shows that suspects have stayed online. That host can sign a roster of colluders anyway. Any other bitmap can only raise the charge.
- **It could vary its bitmaps,** so that a route showed whether its sender had the newest one. If such a monitor's bitmap arrives after its activation, each channel with a window open since pays 1 bit, as for a late change of the token mode.
  That is the average for an even split. A desk that is nearly alone in being late reveals more, but few senders are then affected.

Charging every tip as slow under any monitor would have cut all conversations to 9 tips, and to 22 among 50,000 desks.

**Cost.** Channels have those slow lengths while the operator's node is not the monitor.

**Tests.** `TestOnlyTheOperatorsBitmapsProlongAChannel` and `TestWindowThatMeetsALateBitmapIsCharged`. Both fail without the fix. No estimator has run against either attack.

## Open: it keeps its role

A monitor that leaves out honest relays instead of droppers makes most windows fail. Tips then take minutes, and a channel that has used up its 120 arrivals [is deferred by an hour](../review-of-the-checkpoints-tests.md#the-corrupt-directory).
That deferral protects P4, and nothing is lost. If only half of the desks relay, P4 does not hold under any monitor.

**Failed attempt.** The commit "Vote against a monitor under which batches stay short", which the next one reverts, let each directory vote against a monitor after a minute in which its own batches showed a hop success under 0.9.
We ran it once among 300 peers with the rules of 1,000, a corrupt monitor that left out 30% of the honest relays, and colluders with the behavior `evade`.
Two thirds of the tips needed a retry and the p99 was 69 s, but the monitor was never deposed in 220 s. Most directories measured 0.9 to 1, and one that measured 0.82 was alone.

A higher threshold would let colluders depose the operator's node by withholding their cover, and so give the corrupt directory a role that it cannot get today.
Probes of the directories' own have that flaw too, because a relay knows which directory asks for its report.

`TestDroppersDelayNoTipUnderACorruptMonitor` is an expected failure for the delay. Only `scenarios/corrupt-directory.toml` shows the deferral, and it is too long for CI. A corrupt directory can also stop acceptance, and the remedy for both is `appoint`.
