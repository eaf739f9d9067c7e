# Undo restored a sent tip after a late confirmation

**Found.** By an independent test of [the earlier fix](inbox-undo-restores-sent-tip.md). The page showed "Outcome unknown", the user
deleted the text, and the node then confirmed the tip. Ctrl+Z restored it, which marks the desk as its sender to anyone at the open tab.

**Cause.** The page replaced the field only if the draft still began with the sent text.

**Fix.** Every confirmation replaces the field, and keeps its other text, selection and scroll position.

**Test.** `TestInboxDropsTheUndoHistoryAtALateConfirmation`.
`TestInboxKeepsTheCaretAtALateConfirmation` checks that the user can go on typing.

**Cost.** A late confirmation also drops the undo history of the next draft, and can end an input method's composition.
