# The empty form gave a sent tip back

**Found.** By an independent test of the web inbox. Undo and redo restored the text, which marks the desk as its sender.

**Cause.** Assigning a field's value keeps its undo history.

**Fix.** The page replaces the draft's element, and that of the channel's name.

**Test.** `TestInboxKeepsNoTraceOfASentTip`.

**Cost.** None.
