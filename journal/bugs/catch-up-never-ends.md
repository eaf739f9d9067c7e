# A desk with 10 Mbit/s never caught up at peak

An independent test of overload found it: after a stop of 20 s during 12 feeds, the missing tips grew from 4,500 to 23,700.

**Cause.** Every live tip of a long channel was downloaded as an orphan, lost its body, and was downloaded again as history.

**Fix.** The receiver names the channels that it has postponed, and the neighbor moves their live messages to the history stream. Other channels stay live.
The desk is ready after about 70 s; with short channels it takes 60 s.

**Test.** `TestCatchUpDownloadsTheLiveMessagesOfALongChannelOnce`.

| Attempt, cumulative | Result |
|---|---|
| Postpone a channel while it has a postponed orphan | 2,354 still missing after 124 s. Each time the history reached the orphans, the channel went live again |
| Keep it postponed while the history supplies it | Ready after 74 s, but the unit test oscillated: new links had a short history and a long live stream |
| The neighbor skips while the receiver is over a window behind its log, and the last window of history goes first | Still over 10% downloaded twice |
| Count requested messages toward the 256 that may run ahead | 3% downloaded twice |

Requesting all history first needs no change of the protocol, but would delay every new tip by the whole catch-up.

**Cost.** One optional extension field in frames, which the previous release ignores. The last 1,024 entries of such a catch-up precede live tips.
