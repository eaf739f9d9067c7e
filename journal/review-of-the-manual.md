# Review of the manual

This is a model's review of the manual at df3aaa06. The model read every page before it read any code.

The manual led to the right rule for acceptance, and to the right files for the retry policy. Its table of policies
lacked `retry_delay_ms` and the tree limit. Those were added, and nine unclear or repeated passages were rewritten.

The README's demo, devnet, `send`, `tail`, `inbox` and simulation ran. Following the guides gave a network of 13 relays
and six directories on loopback, in which a tip was accepted and read.

**Not verified:** replies, the replacement of a directory, and the recovery from the loss of all directories. The first
two were tried only before the network was ready, and were refused for that reason.

Two messages misled, and were reworded: `join --download-mbit-s 1` said that the desk "joined with --relay no", and `status` called a new network's chain "stalled at checkpoint 0".
