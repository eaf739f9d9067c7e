# The inbox's hidden field kept a channel's name

**Found.** By an independent test of the web inbox, by reading. A name that was typed under "New channel" stayed in the page
after another choice, and so after that channel's closure.

**Cause.** Only opening a new channel reset the field.

**Fix.** The page resets the field, with its undo history, whenever it hides it.

**Test.** `TestInboxKeepsNoNameInTheHiddenField`.

**Cost.** After another choice, the name must be typed again.
