# A slow neighbor held a roster download for 5 minutes

Reading the code found it.

**Cause.** Only each chunk had a timeout.

**Fix.** A download that takes over 3 s plus 250 ms per chunk moves to another neighbor that offers the roster. The limit doubles after every third such move.

**Test.** `TestSlowNeighborLosesTheRosterDownload`.

**Cost.** A desk with a slow downlink restarts a large download a few times.
