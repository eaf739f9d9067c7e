# Open: a returning sender reports an old tip that a returning reader gets over 30 s later

Found in `scenarios/radio-desks.toml`, and by an independent test of the core after [an overload](overload-on-thin-uplinks-is-admitted.md). Every release with checkpoints has it.

**How it shows.** A sender goes down between its tip's release and the acceptance. It reports the acceptance when it returns, and P1's 30 s start then. A reader that returned a little earlier counts as online,
but has the tip somewhere in a history that takes longer to download. Nothing is lost. It breaks P1 if over 1% of the online desks are in that state, which one desk is among 100.

**Why no design gets the tip there in time.** Let over 1% of the desks return together, each with more history than its link carries in 30 s. Let the sender return just after them.

1. Whatever the order of their downloads, each still lacks some of it after 30 s. With a long history, some tip is then missing at nearly all of them. Take a run in which that is the sender's tip.
2. To fetch it first, the readers must learn which tip it is. Any message that says so appears just after the sender's return, which [names the sender](short-outage-names-sender.md) unless it is deferred by up to hours.
3. The sender cannot wait for the readers instead. It cannot ask for its tip, and desks that return during its wait are in the same state.

So P1 and P4 both hold only if such a tip is never reported as accepted, or only after a deferred repeat. The first gives no reader the tip sooner, and every client that restarts would get `listed`
for a tip that most relays hold. The second also delays the report by hours, and gives the colluders another attempt of a desk that has been down. Both cost more than the bug, so neither was built.

Under steady churn the share stays near 1% at worst, by calculation. The readers that lack the tip have returned since its listing and are still downloading. That is 1% of the desks an hour, and at the peak rate the floor passes the tip after 70 minutes.

`scenarios/overload-with-churn-1000.toml` had 429 late deliveries with seed 720001, of which [the first](../admission-rate.md#results) was accepted 40 s after its release. With [stripes](../stripes.md#overload), 7 deliveries to returned desks remain late in it.

Expected failure: `TestTipThatAReturningSenderAcceptsReachesAReturningReaderInTime`.
