# Busy desks, feeds, channel ends and outages

A desk has one tree per round, because a rate per desk would show who sends. Its queue held 9 rounds of attempts, which is 4.5 s with
rounds of 500 ms, so it refused bursts. All figures are from the simulator, with one seed and windows of 3 to 6 copies unless stated.

## The queue

The bound in rounds is deleted. What remains is the bound of 64 pending broadcasts per tree, so a write holds at most 0.3 MB of them.

| Workload | Queue | Refused | Submit to 99%, p50 / p99 |
|---|---|---|---|
| One desk at 2 tips/s for 40 s, 1,000 peers | 9 rounds | 8 of 72 | 5.1 / 7.8 s |
| | 128 | 0 | 6.6 / 13.1 s |
| The same after the network has gone quiet | 64 | 0 | 48 / 99 s |
| Newsrooms at peak, Zipf 0.7, 5,000 peers | 9 rounds | 4.8% | 4.2 / 21.9 s |
| | 128 | 0.6% | 4.6 / 109 s, and 24 still pending after the drain limit |
| The same with Zipf 0.8, 1,000 peers | 128 | 4.1% | 8.3 / 154 s, and 46 still pending |
| | 64 | 7.8% | 8.2 / 73 s |
| Four times `max_broadcast_rate`, Zipf 0.9, 1,000 peers | 9 rounds | 53% | 3.9 / 18 s |
| | 128 | 44% | 4.5 / 72 s |

128 was the first guess, and lost: a saturated desk needs three minutes to drain it. No bound gives both 1% refused and a p99 of 10 s.
The busiest desks are offered more one-shot tips than their trees carry, and the queue only chooses between refusing and delaying the
excess. More needs more trees per round for everybody, or tips in channels, which share cells.

A random schedule with bursts of 6 in a quiet network did not drain 64 tips in 20 minutes. So the pending bursts may also fill at most
150 rounds, which still allows 50 bursts of 3. The table was measured without that bound.

## Shared cells

Up to 8 waiting tips of one channel share a window. With `channels.toml --peers 1000`, refusals fell from 2,171 to 8 of 12,491, which is
the queue's doing. Although 21% more tips were carried, p50 / p99 fell from 13.1 / 30.3 s to 10.0 / 21.8 s. The best estimator named 0.4%
before and 0.6% (0.2 to 1.3) after. Sharing was not measured apart from the longer queue. Leaves count and shed each message, not each cell,
so that a flooder gains nothing by it.

## Feeds

20 full-size tips a second are ten times a desk's trees, so a feed has to enter gossip directly, and its neighbors then name it at once.
Doing that to `unlimited` channels would expose users who were told only that a long channel names them in time. So it is a new flag,
`public`, which every submission must repeat: a tip that is sent to the wrong name is refused instead of exposed. Switching an unlimited
channel over when its queue grows was rejected too, because the moment would depend on the desk's anonymous tips.

In `feed.toml`, 1,200 of 1,200 tips were accepted, and reached 99% of 200 peers with a p99 of 2.4 s. The fault schedules also passed with
every unlimited channel made public. Each submission rewrites all pending tips, which is about 0.4 MB per write for such a feed.

## The end of a channel

A bit in the signed version byte marks the last message. The length limit is public, and a submitter's own choice says nothing about its node.
An end by the budget is not marked, because its sequence would count the sender's retries and outages. A closing message would be one more
attempt, sent at a time when the desk is known to be up, so closing sends nothing.

## Outages

Charging every outage would end a channel after a few nights. Charging the expected cost, 3 bits times the share of the interval spent down,
would undercharge the channels that did miss a tick. The node knows where its outages lie, so it charges only those that a timer would show.
This is tested on the outbox alone; its effect on the estimators was not measured here. A channel that the charge ends has still shown its silence.

Small pools, retries and split rounds remain in their own unit, a share of `max_channel_length`. Outages are stored in bits, and add to it.
