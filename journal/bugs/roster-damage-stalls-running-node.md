# A running node used the damaged bytes of its roster

Found by an independent test of the documented behavior.

The mapping was verified once, and later showed the file's zeros, so the node stayed cut off. [The crash at a bad sector](unreadable-roster-crashes-node.md) has the fix and the test.
