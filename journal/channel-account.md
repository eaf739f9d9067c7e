# One account per channel, and the tree that pays for it
