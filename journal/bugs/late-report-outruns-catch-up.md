# Open: a returning sender reports an old tip that a returning reader gets over 30 s later

Found in `scenarios/radio-desks.toml`, and by an independent test of the core after [an overload](overload-on-thin-uplinks-is-admitted.md). Every release with checkpoints has it.

**How it shows.** A sender goes down between its tip's release and the acceptance. It reports the acceptance when it returns, and P1's 30 s start then. A reader that returned a little earlier counts as online,
but has the tip somewhere in a history that takes longer to download. Nothing is lost. It breaks P1 if over 1% of the online desks are in that state, which one desk is among 100.

**Cause.** The reader cannot know which old tip will be reported late, so no order of the download helps.

**What is left to try.** No fix has been built. Each option has a price.

- The sender repeats the tip through a tree, and readers fetch first what the directories then reject as already listed. That needs a deferral of up to hours, or it names the desk that has just returned.
- The sender reports such a tip as listed and never as accepted. P1 then holds as worded, but the readers get the tip no sooner, and every client that restarts meets that state.

Expected failure: `TestTipThatAReturningSenderAcceptsReachesAReturningReaderInTime`.
