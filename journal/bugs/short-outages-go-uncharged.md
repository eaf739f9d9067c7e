# A timer's missed ticks were free if the outages were short

The results listed slow channels on a timer as not shown to keep P4, although the threat model promises it for every channel.

**Cause.** Each skipped tick reveals about 3 bits, but outages under 15 s were not recorded, so those bits could add up without a limit.

**Fix.** A short outage is charged if the submissions fit a timer with the channel's shortest interval, and outages cover every tick that it skipped. Charging short outages
by the rules for long ones would bring back [the channels that a restart ended](immediate-restart-ends-channel.md).

**Test.** `TestShortOutageIsChargedOnlyIfAKnownTimerSkipsATick`.

**Cost.** A timer that skips a tick for a restart loses its channel. A skip in the first interval stays free, and so does a tick that a repeating client only delays.
