# Failed reads raised no `log_unreadable`

Found by an independent test of the receiving side.

Only the core's background reads recorded a failure, and `EIO` was retried in silence. `retryingFileSystem`, through which all reads of the log pass, now records each one.

Test: `TestFailedReadOfAReaderIsReported`.
