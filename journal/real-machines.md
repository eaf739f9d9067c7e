# One-round trees on real machines

**Question, written before the runs.** One machine cannot hold 1,000 nodes at the peak, and the simulator has no CPU time. So do the new trees, and then the new gossip, work when
every node has its share of a core and packets cross a network? How many nodes fit on a core, what does a tip wait for, which desks are last, and which part of a node grows with the network?
A small network first checks the method. The largest run of this series only has to show the bottleneck.
