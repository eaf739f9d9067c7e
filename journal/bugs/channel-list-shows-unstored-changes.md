# The list of channels showed changes that a failed write could undo

A fault campaign suspected it from reading, and `TestChannelListShowsNoChangeThatIsNotStored` confirmed it. The list now comes from the stored state.
