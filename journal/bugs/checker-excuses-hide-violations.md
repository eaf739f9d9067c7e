# Four excuses of the checker hid violations

**Found by** an independent review of the checks that had been loosened, which also wrote the fix.

**Symptom.** A deliberately broken node passed in each of four cases: late deliveries near a pause of all peers, a tip
that stayed pending after a rollback, a false warning of a deferral, and needless failures under any `[retention]`.

**Cause.** Each excuse was wider than its reason. The first counted 0 of 0 peers as 99%.

**Fix.** Peers that were absent only during the excess stand in. A tip that survives a rollback is still polled. A
deferral counts only for a tip of an earlier hour. Retention by age excuses no younger tip.

**Test.** The four tests of `internal/lab/defect/excuse_test.go`, and
`TestRunFollowsBroadcastsThatSurviveARollback`.
