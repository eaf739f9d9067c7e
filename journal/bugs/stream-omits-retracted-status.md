# A stream with a query showed a retracted tip without its status

**Found.** By an independent test of the clients, on real processes.

**Cause.** Such streams share a cache of batches, which kept the annotations of the first read.

**Fix.** A batch with an annotation or a gap is not cached.

**Test.** `TestCachedBatchHidesNoChangeOfStatus`.

**Cost.** Each stream with a query reads and folds such a batch itself.
