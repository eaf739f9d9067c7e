# A second `rotate directory` destroyed the published key

**Found by** an independent test of the operator's tools.

**Symptom.** Two rotations within one activation delay left members refusing the directory node for good.

**Cause.** The second overwrote `node.key.pending`, which a pending roster listed.

**Fix.** The command refuses while the registry lists the pending key, or the node still [keeps the previous
one](directory-rotation-interrupted.md).

**Test.** `TestSecondDirectoryRotationKeepsThePublishedKey`.

**Cost.** A second rotation must wait for up to two activation delays.
