# A tip was accepted just as every log removed it

The random fault schedule 9003164 found it: one of 23 peers never got the tip.

**Cause.** The sender could accept a tip for 10 s after its own retention had removed it. The simulator also applied retention only after a sync, so all idle logs removed the tip at once.

**Fix.** A removed tip fails instead, and the simulator applies retention to idle logs.

**Tests.** `TestMessageThatRetentionRemovedJustBeforeItsAcceptanceFails` and `retention-of-idle-logs.toml`. Real processes never showed it.
