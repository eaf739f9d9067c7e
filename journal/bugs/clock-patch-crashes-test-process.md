# The fault tests' clock patch could crash a process

**Found by** a run of all long fault tests. `operator invite` ended with SIGSEGV in the runtime's `sysmon` thread, once in about 1,100 scenarios.

**Cause.** The harness replaces the start of the vDSO's `clock_gettime` in every process that it starts. The crash's address is one byte into that function, so the thread had run the first old instruction and continued in the new ones.
The product does not have that code.

**Fix, in part.** Only a process with a clock offset is patched, which few are. The race remains for those, and was too rare for a test.

**Rejected.** Pointing the runtime at a new function would be free of the race, but Go does not export that variable.
