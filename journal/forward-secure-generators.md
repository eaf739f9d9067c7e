# Forward-secure generators

`rand.ChaCha8` keeps its key for 992 bytes of output, so the outbox's generator revealed the keys of the last tips, and the relay's those of the last
tree. The daemon also kept the node's seed in its configuration, which revealed everything since the start.

| Option | Verdict |
|---|---|
| `crypto/rand` in the daemon | The simulator would no longer run the same code |
| AES-CTR with fast key erasure | Each rekeying leaves a key schedule in freed memory, and every seeded run changes |
| **Take each key's whole output at once, and erase words as they are used** | The stream is still ChaCha8Rand, so no seeded result changed. It costs 1 KiB per generator |

The daemon passes an entropy source instead of a seed. Copies of keys in freed memory remain, as the [erasure](../docs/threat-model.md#a-seized-desk) page says.
