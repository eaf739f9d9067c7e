# A review after a flood could miss a tip for good

The second release's documents listed it as a limit: 1.2·10⁻⁵ per review at the fault bound.

**Cause.** A review pulls only what a quarter of its voters list, and nothing looked at its interval again.

**Fix.** The [comparison](tcp-partition-loses-tips.md) needs one holder and no vote, and covers that interval from 16 minutes after the flood on.

**Test.** `TestMessageThatOneRelayHoldsSpreadsAfterAFlood`.

**Cost.** The flood's own remains arrive with the tip.
