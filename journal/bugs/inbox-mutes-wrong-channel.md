# The wrong channel was muted

**Found.** By an independent test of the web inbox. It took a resting pointer, a double click, a repeated key or a second
tab.

**Cause.** The list moved between the user's decision and the event, and the button toggled a state that it did not show.

**Fix.** The list stands still while the pointer is over it. A click counts only on the element onto which the pointer was
moved, and not as the second of a double click. A muted row leaves a placeholder that keeps the focus. The button does what
its label says.

**Test.** `TestInboxMutesOnlyTheChosenChannel`.

**Cost.** A pointer that is left over the list holds it; the button counts the new tips.
