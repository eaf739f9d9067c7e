# A NAT-PMP lease held a relay's port for an hour after a change of its address

**Found by** an independent test of the operator's tools, as a lead: a relay behind a mock router stayed unready after a change of its private address.

**Cause.** NAT-PMP lets only the address of a mapping remove it, so the router offered the new address another port until the lease of an hour had ended.

**Fix.** That lease now lasts 2 minutes. The node renews it every 30 s, as before.

**Test.** The mock router of `TestFirstJoinBehindARouter` refuses a longer lease. No test changes the address under NAT-PMP.
