# The second start after a restoration rejected all cursors again

See [live-backup-repeats-tips](live-backup-repeats-tips.md).
