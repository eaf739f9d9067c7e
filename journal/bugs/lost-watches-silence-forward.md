# `forward --watch '*'` discarded the matches of lost watches

**Found.** An independent test of the clients, after the loss of `data_dir`.

**Cause.** Without a watch, `*` matched nothing, and the stream advanced the cursor.

**First fix.** `*` gets `not_found` then, as a name does. A service manager that restarted the command between the first and the last restored watch still made it pass the matches of the later ones.

**Fix.** The node cannot know what it has lost, so the command records the watches' names in `.watches` beside its cursor file every 2 s, as long as the node knows its cursor.
At an unknown cursor it exits, before it posts the `reset` gap, until the node has all of those names.

**Test.** `TestAnyWatchNeedsAWatch`, `TestAnyWatchResumesAfterALostLogOnlyWithAllItsWatches`.

**Cost.** A stream of `*` ends when the last watch is removed. The node counts the watches' matches while the command runs, as it does for an open inbox.
