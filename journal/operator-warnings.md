# Warnings without a metric, and a slow `revoke`

**Problem.** Only three of the operator's warnings had a gauge. After a copy of the state directory, `invitations_unconfirmed` refused every
join while all metrics were normal. And with the directory node cut off, `revoke` waited its whole timeout of a minute to report what `status` showed at once.

| Option for the metrics | Result |
|---|---|
| A gauge and a rule for each warning | Rejected. About 30 codes come from five packages, and the next one would be forgotten again |
| A registry of all codes, with a sample of 0 for absent ones | Rejected. A code that misses the registry has the same fault |
| One gauge with the label `code`, made from the status's own list, and a rule for all codes that it does not exempt | Chosen. A new warning alerts unless someone decides otherwise |

The three warnings about the directory node's own outbox have left the operator's status, because a stored series would show when that node had a tip.

| Option for `revoke` | Result |
|---|---|
| Fail at the first status that is not ready | Rejected. Every start and key change passes through that state |
| A shorter timeout | Rejected. It still waits for nothing, and fails a slow start |
| The service reports `cut_off`: no link or no proven majority for 5 s, or for 30 s after a start, or a diagnosed outage | Chosen |

| `revoke` with three relays, one run each | Before | After |
|---|---|---|
| The relays were killed 15 s or more ago | 60 s | 0.1 s |
| They were killed just now | 60 s | 4.9 s |
| The service has just started without them | 60 s | 5.1 s |
| It has just started with them, and `revoke` succeeds | 2.7 s | 2.8 s |

**Tests.** `TestEveryWarningHasOneSampleAndAnAlert`, `TestRevocationDoesNotWaitForAServiceThatIsCutOff`.
