# A random schedule breaks a promise

**Open, and not analyzed.** In schedule 32601393, two replacements of directories happen during an outage of all nodes. No checkpoints follow, and 12 tips stay pending.
It is an expected failure in `internal/lab/fuzz/open`.
