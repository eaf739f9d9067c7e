# A desk that restarted during its catch-up skipped the rest

An independent test of the core found it: a slow desk whose neighbors had returned with it lacked 600 of 800 tips.

**Cause.** A neighbor's new readiness was combined with progress that it had reported while it was still catching up.

**Fix.** Each mark carries the flag with which it was sent.

**Test.** `TestProgressOfANeighborThatWasCatchingUpIsNotStored`.
