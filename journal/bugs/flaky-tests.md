# Two tests that failed by chance

Found by repeated runs of the test suite on a starved machine.

- `TestBothCopiesWarnUntilOneHasStopped` read a counter of its mock without the mutex, which the race detector reported in 9 of 35 runs. The counter is atomic now.
- `join --relay yes` in the namespace tests measured under 20 Mbit/s when the CPU was busy. The tests first repeated such a join, which hid [a bug of the product](busy-host-fails-relay-test.md).

The other two showed bugs of the product: the registry's free list (`free-list-destroys-records.md`) and the directory's key (`slow-sync-strands-directory.md`).
