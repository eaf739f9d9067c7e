# The fault tests cut only the TCP of a desk that does not relay

**Found.** While porting a test of lost cells, whose rule dropped nothing.

**Cause.** The firewall's rules matched UDP by the roster's port, and such a desk uses a random one. Its cuts, its bandwidth limits and `RouterLimitsUDPBursts` left its datagrams alone.

**Fix.** The harness marks each UDP flow with the node that opens it. The schedules with such desks that CI runs still pass.

**Test.** `TestFirewallAppliesToTheDatagramsOfADesk`.

**Cost.** None.
