# Two relays that returned together gave each other a gap

An independent attempt to break the fix for complete logs found it. [The account](complete-log-gets-gap-and-loses-channel.md) has the cause, the fix, the test and the cost.
