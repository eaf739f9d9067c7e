# One directory's requests exhausted another's memory

**Found by** an independent stress test.

**Symptom.** 9,000 index requests, 250 KB in all, took an honest directory to 2.5 GiB.

**Cause.** Every request was answered at once, with up to 160 KB. Snapshot and body requests had the same fault, with 590 and 113 MB of replies in the test below. An abbreviated append could expand to 75 MB, unsynced entries were bounded only by their count, and one peer's incomplete append blocked those of the leader.

**Fix.** Each kind of message from each peer has a budget for its bytes, its expansion, its replies and its signatures. A directory keeps only a peer's latest index request. Appends have the size limits of an honest leader, unsynced entries stop at 32 MiB, and each peer has its own queue of incomplete appends.

**Test.** `TestRepliesToOnePeerAreBounded` and `TestIncompleteAppendsOfAFollowerBlockNoOthers`.

**Cost.** A backlog is listed at no more than 8 MiB/s, and the index is transferred at no more than 100,000 records a second.
