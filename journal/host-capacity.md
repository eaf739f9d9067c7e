# How many nodes a real host carries

**Question.** What do 180 nodes cost an 8-core host, packets and disk included? One machine cannot answer that: on loopback, TCP has no limit on its segments and no tunnel takes CPU time.
The answer sizes the larger runs. Five hosts are the fewest that hold 1,000 members at that density, below which a network has other parameters.
