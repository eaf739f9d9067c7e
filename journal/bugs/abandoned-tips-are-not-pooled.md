# The tips of another lineage's checkpoint were not pooled again

After two epochs had shared a number, a node undid its positions on the other branch. It read their listings through a filter that hides void checkpoints, so it did not offer those messages again.
Nodes that lacked them got neither them nor their successors, and no gap. A checkpoint across the epoch's valid end was also replaced by the next head before its hash was checked, so its first positions stayed done.

**Fix.** The undo reads the store without that filter, and an epoch voids such a checkpoint as a whole.

Test: `TestCheckpointThatAnotherLineageDoesNotContainIsPooledAgain`.
