# `forward --watch '*'` discarded the matches of lost watches

**Found.** An independent test of the clients, after the loss of `data_dir`.

**Cause.** Without a watch, `*` matched nothing, and the stream advanced the cursor.

**First fix.** `*` gets `not_found` then, as a name does. A service manager that restarted the command between the first and the last restored watch still made it pass the matches of the later ones.

**Second fix.** The command recorded the watches' names, and compared them at an unknown cursor. An independent test then restored a backup that had the cursor, but not the latest watch.

**Fix.** The node counts the removals of watches in `node.key.sessions/watch-removals`. The command keeps that count and the names in `.watches` beside its cursor file, and asks the node for both
before it advances its cursor, and every 2 s. It exits while a watch is gone without a removal, or together with the cursor:
a further test showed that the removal of a mistyped watch had excused a lost one. It compares only names, so a restored earlier query applies.

**Rejected.** Taking every watch that is gone after a restart for lost. That would stop the feed after an ordinary removal.

**Test.** `TestAnyWatchNeedsAWatch`, `TestAnyWatchAdvancesOnlyWhileNoWatchIsLost`, `TestRemovalCountOutlastsTheDataDirectory`.

**Cost.** A stream of `*` ends when the last watch is removed. Each post takes one more request, and the node counts the watches' matches as it does for an open inbox.
The disk shows how many watches were removed, and when the last one was.
