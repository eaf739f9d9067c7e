# Open: a loss that few relays know of leaves no gap

A random fault schedule found it, beyond the fault bound. A third colluded and a third had full disks when a tip was accepted, and its honest holders were then rolled back.
Snapshots of whole machines and missing watermarks have the same effect, because those relays do not know of their loss.

**Why no rule helps.** If the relays that claim the loss are within the fault bound, every other node gets the same replies as from liars in a network that has lost
nothing. A gap there would let any colluders end every returning desk's channels. If no relay knows of the loss, the state is that of an ordinary outage.

**What was done.** The [comparison](bug-tcp-partition-loses-tips.md) restores whatever one honest node still holds, a relay with a new log no longer denies a loss, and a relay whose
disk hangs does not count toward the majority that accepts. The schedule `too-few-holders-to-prove-a-loss` still fails with all three, and is expected to.
