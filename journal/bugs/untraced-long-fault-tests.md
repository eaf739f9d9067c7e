# Open: two long fault tests have failed

**Found.** By `go test ./test/faults -long` at fe9c80fe, in which 210 schedules passed and a timeout ended three. The failed ones then ran once more, without the others.

| Schedule | In the whole suite | Without the others |
|---|---|---|
| `LoadOf80PercentAfterABurst` | 246 of 9,623 submissions were refused; the limit is 1% | 190 of 9,613 |
| `RevokedMajorityReturnsBeforeTheBackup` | Failed after `recover` | Passed |

**Cause.** Not traced. No earlier commit has been compared, and the tests are unchanged since these runs.
