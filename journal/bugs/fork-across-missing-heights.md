# A node that misses heights can miss a fork

**Open.** Two directories that are rolled back together exceed the fault bound, and can sign a second branch. A node compares the hashes of adjacent heights only.
Across missing heights it checks that the time, the positions and the replicated height do not fall, which a branch that has overtaken the first one satisfies.

The node then keeps its positions of the first branch as done. It fetches none of the tips that the second lists there, and records no gap.
It also accepts its own tip once the second branch has replicated that position.

Left to try: fetch the missing headers before a head takes effect. Nodes store no empty checkpoints, so a hash of the previous non-empty one would have to be in the header.
`IndexHash` could serve, but the node would have to recompute it over all missed listings before it accepts anything.

Expected failure: `TestForkAcrossMissingHeightsStopsAcceptance` in `internal/core/inbox`.
