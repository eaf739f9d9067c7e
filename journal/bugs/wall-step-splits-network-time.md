# A wrong clock step at half of the hosts split network time

Found by an independent test of the core, in a first version of a fix.

Nodes followed a forward step of up to a minute at once. When 8 of 16 running hosts stepped by 30 s, neither group could move the other.
[The account of frozen hosts](wall-clock-confirmed-late.md) has the rule that replaced it, and its test.
