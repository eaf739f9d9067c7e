# A desk that runs only while it sends is named (open)

The threat model lists this leak, and `scenarios/controls/leave-on-accept.toml` shows it. The page on erasure nevertheless advised stopping the node right after "accepted".

**Cause.** Colluders see when each desk starts and stops, and a tip is released a few seconds before its acceptance.

**Done.** The advice now says to leave the node running.

**Not built:** a random wait after a start, and a random delay of the acceptance. To leave 20 suspects, each must span 20 other starts or stops. If 1.25% of the desks
stop per hour, that is 96 minutes among 1,000 members and 2 minutes among 50,000, for every tip of every desk. Two linked tips would still leave one suspect. These
figures are calculated. Shorter delays would pass the control, in which all senders stop, and protect nobody.

`TestTimeOfAcceptanceFollowsFromTheRelease` shows the leak.
