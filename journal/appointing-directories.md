# Appointing directories

**Problem.** An epoch needs each new directory's public key, and the newest checkpoint of the relays. The command must get both while the chain, the operator's service or both are down,
and the runner must do the same on hosts that share no files.

| Path to a relay | Result |
|---|---|
| The relays poll the join service | Not built. It needs the service, makes all relays poll for a rare event, and a devnet has no service |
| New gossip frames | Not built. They need the operator's node to be linked, which a restored backup may not be, and they put the database's creation into the core |
| The relay's API | It is on loopback only |
| A TLS call to the peer port | Kept. The roster authenticates the relay, and a signature over the session's exporter the operator. The operator's command, devnet and the runner share it |

**The number of an epoch** is stored before any relay gets it. The first idea was to let the node read that file. After a crash between signing and publishing, a restart hours later would then have voided
hours of checkpoints. So nodes read only a new network's first epoch, and a later command skips an unpublished number with an empty term. One case remains, by reading: an epoch that has reached only a minority, which then stays cut off
with a quorum of its directories while the operator signs another. Those nodes can keep void positions.

**After a conflict** the newest checkpoint is no valid base, because nodes on the other branch would keep their positions below it. The command walks back until all relays that answer agree.

**Wrong guesses.** A resumed devnet first waited until its nodes were ready. A node of the earlier release with an open channel is not ready without an epoch, so that never ended.
The devnet also appointed a directory again that reported any failure. With a damaged database that would have signed an epoch every 3 s, and reached the limit of 64 KiB after about 290, by arithmetic.

**Pauses.** `go test ./test -v -count 3 -run 'TestDirectoryThat|TwoOfSix|WithoutDirectories|LossOfAll'` prints the longest time without an acceptance, among 10 to 16 processes on loopback
at 13 tips/s. Rounds take 1 s there, so about 1 s means no pause. The machine's 32 cores had a load of 30 to 40.

| Fault | Three runs |
|---|---|
| The leader or the monitor is killed, paused or resumed | 0.9 to 1.4 s |
| The leader is rolled back, or the monitor erased | 0.8 to 1.1 s |
| Two of six are killed | 0.9 to 1.1 s |
| A new epoch while the chain runs | 2.4 to 2.8 s; 2.9 s once at a load above 100 |
| All are lost, and replaced 3 s later | 4.0 to 4.4 s; 4.7 s at that load |
| All return from an outage, until the last pending tip is accepted | 3.4 to 3.7 s |
