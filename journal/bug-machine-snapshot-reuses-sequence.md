# A snapshot of a whole desk can reuse a sequence (open)

This is what remains of [the reused sequences](bug-restored-outbox-reuses-sequence.md). A copy that includes the nonce file passes for the latest state.
If the lost state had signed a broadcast that the search cannot find, the channel signs that sequence again.

**Why no fix is possible.** Take two runs. In one, the desk stops and starts. In the other it is copied, sends a broadcast that a colluder withholds, and
is restored. The starting process reads the same bytes and gets the same messages in both, so it continues the channel in both or in neither.

| Option | Why it was not built |
|---|---|
| End all channels at every start | It removes channels as a feature, since a desk restarts for each upgrade |
| Store the file's inode number or change time | It notices `cp` and `tar`, but no disk image. A recursive `chown` or a new mount would end channels without a cause |
| Fail pending broadcasts unsent after a time gap | It covers only two restorations in reverse order, and loses the tips of every desk that was off for longer than retention |

`TestMachineSnapshotReusesTheSequenceOfAWithheldBroadcast` shows the bug. Overwriting the nonce file after such a restoration avoids it.
