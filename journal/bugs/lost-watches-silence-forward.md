# `forward --watch '*'` discarded every tip after the watches were lost

**Found.** An independent test of the clients, after the loss of `data_dir`.

**Cause.** Without a watch, `*` matched nothing, and the stream advanced the cursor.

**Fix.** `*` gets `not_found` then, as a name does. A restart between the first and the last restored watch still passes the matches of the later ones.

**Test.** `TestAnyWatchNeedsAWatch`.

**Cost.** A stream of `*` ends when the last watch is removed.
