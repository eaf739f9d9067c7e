# Stopping the service just after `rotate directory` cut the operator off

**Found by** an independent test of the operator's tools.

**Symptom.** No member got that roster or any later one, and `revoke` exited with 0 without an effect.

**Cause.** The directory node counted its own `roster.bin` as in force once its time had passed, and overwrote the only key that
members accepted.

**Fix.** The node keeps the old long-term key and the last roster that lists it, until a majority of the relays answers the new
key. Without such a majority it alternates between both keys, and offers the roster with the old one.

The first plan was to stay with the old key until neighbors report the new serial. That hangs in the opposite case: if the roster
did spread before the stop, nobody links to the old key to report it. A colluder could also report a serial that nobody else has.

The first version worked only for the second roster of a network, as in the reproductions. With two earlier rosters, the node starts
from the older one, has the next pending, and dropped the third for good. The test hung in 3 of 8 runs, whenever its set-up happened to
publish twice. A stored update now waits for its turn, and the test always has two earlier rosters.

**Test.** `TestKeyChanges/DirectoryPassesOnARosterThatIsInForce` in test/.

**Cost.** In the failure case, the roster spreads 10 s late, and the directory is unavailable for about 20 s. The old key stays on
the disk for some seconds longer, without its onion keys.
