# A short clock step dated tips in the future

Found by an independent attempt to break the store's fixes.

A node that followed a wrong step of 55 s at once stored that time in `received_at`. [The account of frozen hosts](wall-clock-confirmed-late.md) has the rule that replaced it, and its test.
