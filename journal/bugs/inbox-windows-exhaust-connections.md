# Six visible inbox windows hung sending

**Found.** By an independent test of the web inbox. Their streams took all of the browser's connections to the node.

**Cause.** A browser allows six connections per host.

**Fix.** The page polls every 500 ms and holds no connection.

**Rejected.** One stream that tabs share, which would mix their logins.

**Test.** `TestInboxWorksInSevenWindows`.

**Cost.** A tip appears up to 500 ms later.
