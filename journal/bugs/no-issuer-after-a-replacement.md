# Partly open: a flood blocked restarted desks while a new monitor lacked the token key

**Found by** the random fault schedules 33302850 and 33400800.

**Symptom.** Tips stayed pending for up to 970 s and 910 s. Nothing was lost.

**Cause.** After a replacement of directories, the new monitor has no grant of the token key until the next roster takes effect. That takes 20 s, or 15 minutes from 1,000 members on.
Only the operator's node issued tokens meanwhile. In both schedules it stops within 10 s of that roster's publication, so a desk that restarted during a flood got none.

**Fix.** While the bitmap shows that node as absent, the issuer is a relay that has a grant and is present: a directory if there is one, and otherwise one that has been replaced.
All nodes compute that from public state. The longest waits fell to 100 s and 62 s.
Both schedules also interrupt pending tips, which are deferred since, so the test has a schedule of its own. With its seeds 1 to 4, 24 of 51 submissions got a busy answer before the fix, and none after it.

If every holder of the key is down, no member can issue, and the wait for the next roster remains. `TestTokensAreIssuedAfterAllHoldersOfTheKeyAreLost` is expected to fail for that.
Only the operator's service can name another key, and a desk that has restarted has nothing but a token to set its tips apart from the flood without naming itself.

| Option | Verdict |
|---|---|
| `appoint` and `replace` wait until the relays have the roster | Built earlier. They wait up to a minute, and print until when the operator's node must run |
| They fail without that roster | No. They must work without the service, and a repeat signs another epoch |
| A shorter activation delay | No. Colluders can delay a node's download of a roster by minutes |
| The monitor issues under the pending roster's key | Not built. Every node would have to verify two keys, and to have that roster early. There is no such roster if the operator's host was lost first |
| The directories require no tokens while none of them has a grant | Built and discarded. The flood then fills the network: in 4 seeds of that test, 82 of 84 submissions were refused instead of 61 |

**Tests.** `TestTokensAreIssuedAfterAReplacementWithoutTheOperator` and `TestSubstituteIssuerIsAPresentHolderOfTheKey`. 33302850 is kept as the long schedule `no-issuer-in-a-large-network`.

**Cost.** A replaced directory can be the issuer until the next roster. If it is corrupt, it can deny tokens, which is no worse than having no issuer. It could sign tokens for itself before too.
