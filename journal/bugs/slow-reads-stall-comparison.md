# With slow reads, a comparison checked 4 keys a second

An independent attempt to break [the comparison](tcp-partition-loses-tips.md) found it, with reads of 3 ms. No release had it.

**Cause.** Each listed key was a random read of a key file, and a read that took over 2 ms ended the link's turn until the next sweep.

**Fix.** The comparison reads its own log's fingerprints in sequence around the last match, and looks up only the keys that it does not find there. Keys whose entries
this node has already removed still take a random read each.

**Test.** `TestComparisonDoesNotWaitForEachLookup`.
