# After the only directory was rolled back, every `appoint` failed

**Found by** an independent test of the core.

**Symptom.** The single directory restarts from a copy of its data that is 5 s old, while desks send. Each `appoint` publishes an epoch whose directory stays `starting`, and says to repeat the command. Only `--rebuild-index` helped.

**Cause.** Before it stopped, the directory had listed other tips at the base's positions. `appoint` compared only the positions, took it for a holder of the index, and so never started its automatic rebuild.

**Fix.** A directory of the new epoch that is fetching the index itself counts as no holder. Without another, the rebuild follows after 15 s.

**Test.** `TestNewDirectoryThatFetchesTheIndexIsNoHolder`.
