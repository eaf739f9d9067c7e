# Relays that joined together never delivered an older channel

An independent test of the receiving side found it: 18 relays joined 8, and got neither a gap nor the next tip of an old channel.

**Cause.** An empty log claimed nothing, which counted as a denial, so the newcomers refuted each other's gap. Without a gap they declined the channel.

**Fix.** A node with a new log abstains from [the vote on a gap](returning-relays-deny-gap.md) until it has decided on its own.

**Test.** `TestNewRelaysDoNotDenyEachOthersGap`.

**Cost.** In such a network the vote takes its full 1,024 probes, about 16 s.
