# A new channel was ended for an outage that it never had

An independent test of large networks opened a channel just after a restart. At 10 of 10 desks, its second tip got 409.

[The account](immediate-restart-ends-channel.md) has the cause, the fix, the test and the cost.
