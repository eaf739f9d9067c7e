# One set of rules for forks and epochs

**Problem.** Losses around forks were patched case by case, and returned. They had three causes. An epoch's number was not unique. A conflict had no outcome but a new epoch. And a node undid a branch through its checkpoints, all at once, although those end at the floor and the pool is bounded.
[Four rules](../docs/protocol.md#new-epochs) replaced the skipped numbers, the survey's vote between epochs of one number and the permanent conflict.

| Question | Options | Choice |
|---|---|---|
| The order of epochs | Number, then hash: a stale epoch would win half of the time. Number, then time: two failed appointments would beat a later good one | The time alone, and above every ID that the command knows. A wrong clock only makes an epoch late |
| The choice of a branch | The higher one: after a rollback, that is the dead one | The one whose replicated time exceeds the other's time. The order is monotonic, and relays that see a conflict confirm neither |
| The start of a gap | Sampled hashes of old checkpoints in each header: every ordinary gap would grow by about its length. A list of recent raft leaderships: about 128 bytes per header | The last replicated checkpoint. That makes an ordinary gap one or two seconds longer |
| Late epochs | Fence the relays first, as in Paxos: a command that dies then stops acceptance | List the void tips again from the log, 8,192 at a time |

Only the chosen options were built. A gap's start is no proof by hash. Within an epoch, it can be late only if most relays confirm one branch, then another, and then the first again, or if two directories lie about that.

**Measured**, in one run each on real processes. In the first, an epoch stayed hidden in a minority for 80 s, with a history of 30 s. Before, a node of the minority lacked 822 accepted tips, with a gap, and 777 later tips failed.
Now it lacks none, and none fails. It still records the gap. With two lineages, the minority joined the majority at the heal, without a further appointment.

**Wrong guess.** The code was to shrink. The special cases were short, and relisting from the log and changing branches within an epoch are new, so it grew.
