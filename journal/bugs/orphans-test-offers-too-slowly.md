# A fault test offered its orphans too slowly on a loaded machine

**Found by** two runs of `OrphansFillEveryBuffer` beside other heavy work. The pools had 3,750 and 2,092 of 4,096 tips after the test's minute.

**Cause.** The test repeated a step every 5 ms, but a scripted member runs it at most once per tick, which takes 10 ms or more. The offers came at 35 to 62 a second instead of 200. The product does not have that code.

**Fix.** A step every 100 ms makes 20 offers. The count, the limits and the checks are unchanged. On a quiet machine, the test takes 73 s instead of 94 s.
