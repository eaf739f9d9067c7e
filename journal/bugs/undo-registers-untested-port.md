# After an undo, a running relay's join registered an untested port

**Found.** By an independent reading of the operator's tools, and then on real processes. A relay that had moved from port 8000 to 9000
since the backup was registered at 8000 again.

**Cause.** A relay whose node holds its port keeps its address without a test. The service took that address from the registry, which
the undo had set back.

**Fix.** The request names the port in the desk's own roster. If that differs, the port counts as in use, and the desk is told to stop
its node.

**Test.** `TestJoinAfterAnUndoRegistersNoUntestedPort`.
