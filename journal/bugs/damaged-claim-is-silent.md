# A damaged claim refused a valid invitation, and was never reported

**Found by** an independent test of the operator's tools.

**Symptom.** With one changed bit in a claim's value, `join` was told that its invitation was cancelled, and `backup` copied the damage.

**Cause.** Claims have no checksum, and the check tested only that each exists.

**Fix.** The claim of each invitation, joined key and member's key must name its desk. Every command and the service
[run that check](registry-damage-is-silent.md). The stricter check would have let a member disable the registry: it could offer another
member's identity key as its onion key, and `recover` then moved that claim. Transport and onion keys no longer take over a claim.

**Tests.** `TestDamagedKeyOrClaimIsReported` and `TestOfferedOnionKeyTakesNoClaim`.

**Cost.** None beyond that check. A running service notices such damage up to a minute late.
