# The README's test command

**The problem.** In a fresh clone of d30afc45 on 32 idle cores, `go test -timeout 30m ./...` failed three tests, each of which passed alone. CI never ran that command, because it ran the fault tests apart.

The command runs as many packages at once as there are cores, and each uses all cores. The load average reached 240. The suite takes 8,900 CPU-seconds: 2,600 for the kept fault schedules, 1,700 for the
estimators' controls, 1,600 for the fault tests and 1,000 for the other real processes. One repeat of the command had no failure, so each was reproduced by itself.

| Test | Reproduction | Cause | Fix |
|---|---|---|---|
| `TestOperatorAppointsAndReplacesDirectories` | A mock service that reports the roster as not spread | **The product.** `appoint` took a roster whose activation time had passed for one that had spread | It asks the service in either case |
| `TestRenewedTipCountsOnce/SenderMissesTheDeliveryAndRestarts` | Stepping the clocks right after the delivery gave the same timeout of 4 minutes | The test. A tip ages from the replication of the checkpoint that declares it replicated. That followed the step, so the relays rightly kept it for another hour | This test and two like it await that replication. The reproduction then passed in 24 s |
| `TestDeskKeepsItsDownloadBudgetAndReportsWhatItSkips` | Four copies and ten busy loops on one core | Saturation. Its 620 submissions are serial, and all four copies reached the test's 3 minutes among them. The report named a status request, which was not reproduced | The priority below |

## Options

| Option | Result |
|---|---|
| `-p 1` | The wall times add up, and the packages that mostly wait leave the cores idle. Not run |
| A script with phases, as in CI | Whoever types `go test ./...` still gets the failures |
| A lock between packages | The go command counts the wait toward a package's timeout |
| **Simulations run under `SCHED_IDLE`** | Chosen. Their results do not depend on the wall clock, and they take only what real processes leave. It needs no privilege, and scales with the cores |

With that, a fresh clone on 4 cores took 41 minutes, and every test of real processes passed. The slowest package took 35 minutes, so the command's timeout is now 2 hours.
One kept schedule failed in that run, for [a reason of its own](open-leads.md#from-random-schedules). `.ci/run` now reads the command from the README.
