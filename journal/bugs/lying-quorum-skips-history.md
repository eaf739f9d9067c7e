# A quorum of liars made a returning node skip history

Reading the code found it, after a simulated return at peak had lost tips. A review after a flood could miss a tip in the same way.

**Cause.** Five neighbors' claims advanced `CompleteUntil`, from which all later links began.

**Fix.** The [comparison](tcp-partition-loses-tips.md) needs one honest holder and no vote. If every holder removes the tip before the node has linked to one of
them, the miss remains, and has no gap. That takes a retention of minutes.

**Test.** `TestOneHolderRestoresWhatAQuorumMadeANodeSkip` and `TestMessageThatOneRelayHoldsSpreadsAfterAFlood`.
