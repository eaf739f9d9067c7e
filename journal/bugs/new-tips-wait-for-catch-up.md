# A tip with over 256 missing predecessors waited for the catch-up

**Narrowed by checkpoints.** The listings name each predecessor's position, so a desk fetches up to 49,152 of them ahead of the history, and waiting tips need no memory for their bodies.
`TestChannelWith33000MissedMessagesPrecedesOtherHistory` and `TestSlowDeskDeliversASuccessorBeforeItsHistory` pass. `TestChannelWith50000MissedMessagesPrecedesOtherHistory` is expected to fail. The rest describes the state before checkpoints.

The documents listed it. On real processes, a desk with 1.5 Mbit/s that had missed 600 tips of a feed and 6,400 others delivered the feed's next tip 161 s after its acceptance.

**Cause.** A neighbor follows a channel back for at most 256 messages. Beyond that the channel arrived with the history, behind all other channels.

**Rejected on paper.** A deeper search of that kind holds up the link's other searches. Its downloads precede live tips, so a few long feeds would delay
every other tip by [the whole catch-up](catch-up-never-ends.md).

**Fix.** The node lists such a channel backward in pages of 256, and then fetches it forward in a third queue between live traffic and history (`deepchannel.go`). Shorter channels go first.
Every 4 s it adds a link, up to 4, so a silent neighbor costs 4 s. The same tip now takes 21 s, against 11 s with 100 predecessors (one run each, on a busy machine).

**Test.** `TestNewMessageOfADeepChannelDoesNotWaitForTheHistory` and `TestDeepChannelsFollowLiveTrafficAndShorterChannels`.

**Cost.** Two optional fields of a frame, and up to 4 more reads of each such record at the neighbors.

**Open.** Delivery in order needs the predecessors first, so a tip is still late if they cannot be listed and fetched in 30 s. It waits for the whole history beyond 32,768 of them, or if over 2 MiB of
new tips queue up behind such channels. Nothing is lost, and no fix was tried. `TestChannelBeyondTheSearchDepthPrecedesOtherHistory` is expected to fail.
