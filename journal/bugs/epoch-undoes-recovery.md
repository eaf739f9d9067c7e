# `appoint` right after `recover` stopped the service

A change of the registry takes effect when raft applies it, and only the next checkpoint records it. An epoch whose base preceded that checkpoint brought back the lost host's version, which the service took for another copy's.

**Fix.** The registry keeps the version that a recovery has adopted, and lists its own again after it.

Test: `TestRecoveryOutlastsAnEpochWhoseBaseLacksIt`.
