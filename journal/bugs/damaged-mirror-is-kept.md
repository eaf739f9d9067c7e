# A damaged mirror of a key file was never replaced

An independent test of the store's fixes suspected it by reading.

**Cause.** A mirror counted as intact if its fence pointers were valid, and one with a bad sector there was left alone. If its key file was lost later, tips that retention had removed could be delivered again.

**Fix.** After each start the node reads every mirror, and replaces a damaged one once it has verified that the key file has all blocks.

**Test.** `TestDamagedMirrorIsReplacedAtAStart`. In the script, 69 and 87 of 520 tips were delivered twice, and none is now.

**Cost.** Each start reads the mirrors in the background, 16 bytes per removed and unexpired message.
