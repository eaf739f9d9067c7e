# An outbox from an older disk

## Problem

A desk that was restored from an older copy continued its channels from the stored sequence. Readers saw 1, 2, 3, 2, 3, and the length limit
rolled back. `channels-on-restored-disks` in the fuzzer's regressions had 12 such broadcasts.

A [nonce outside the data directory](bugs/restored-outbox-reuses-sequence.md) now detects most restorations. The search below covers the others.

## Options

| Option | Verdict |
|---|---|
| Detect the restore, by a clean-stop mark or by inode numbers | A copy of a stopped node, or a disk image, has the same ones. So every start must be treated as a restore |
| End all channels at every start | Safe, and makes channels useless |
| Watch the messages that catch-up delivers | Misses those that reached the log before a second crash, and an outbox that is older than its log |
| Look up the successor by key | Its ID depends on its payload |
| Search the log from the channel's last broadcast | Up to the whole log at every start, and a channel that was idle for longer than retention would end |
| **Search from a stored time, renewed every 10 s** | At most about 2,000 entries at peak besides the catch-up. It costs a desk with an open channel one write every 10 s while tips arrive |
| Skip far ahead in the sequence if a gap hides the channel | Readers would be told of thousands of missing tips that never existed. The channel ends instead |

The price is that an absence beyond retention ends a desk's channels although its disk was never restored. No evidence tells the two apart.

The wait for the search shows in `ready` of the status, because scripts wait for that and then send. It is kept out of the metrics and of all that
neighbors observe, since it would show which desks have an open channel.

## Related changes in version 2 of the file

- The time of submission is stored. A restart used to assume the start of the hour, so any time gap in that hour failed a delivered tip.
- Every exposure charge causes a write, and is applied to the state that a failed write returns to. A crash still loses the charges of its last
  seconds, whose rounds had not been reviewed. Charging each pending broadcast at a start would cost a channel one of its few broadcasts per restart.
- An exhausted channel keeps a salted hash of its name. Forgetting the name would let a script continue it under a new tag without an error.
