# A copy during a removal by retention repeated tips under a valid cursor

See [live-backup-repeats-tips](live-backup-repeats-tips.md).
