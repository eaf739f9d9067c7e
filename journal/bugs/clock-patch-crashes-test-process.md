# The fault tests' clock patch could crash a process

**Found by** a run of all long fault tests. `operator invite` ended with SIGSEGV in the runtime's `sysmon` thread, once in about 1,100 scenarios.

**Cause.** The harness replaced the start of the vDSO's `clock_gettime`. The crash's address is one byte into that function, so the thread had run the first old instruction and continued in the new ones.
The product does not have that code.

**Fix.** Code that a thread may be running is never replaced by other instructions. The new function takes the place of `clock_getres`, which Go does not call, and the runtime's pointer is set to it.
Go does not export that variable, so the harness finds it by its value.

**First attempt.** Patching only the processes with a clock offset made the crash rarer, but left it to the nodes whose clocks are stepped while they run.

**Test.** `TestPatchClockDuringReads` patches 100 processes whose threads read the clock. It failed within a second before the fix.
