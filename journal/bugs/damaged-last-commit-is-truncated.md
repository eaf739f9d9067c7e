# A damaged last commit was truncated as a torn tail

Found by a reading of the documented limits.

The index was synced only when its segment was closed. After a power loss, nothing proved that the last commit had been synced, so damage to it removed its positions and keys.

Each commit now syncs the index too, before readers see it. That doubles the syncs, from 4 to 8 a second under load, and the test that counts them expects that.
Only the tests' file system can lose power, so this has not run on real processes.

Test: `TestDamagedLastCommitIsNoTornTail`.
