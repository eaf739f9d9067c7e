# A page from another holder of the node's port gets the inbox's login and tips

**Found.** While fixing the [kept connection](kept-connection-gets-inbox-tip.md). It takes a hostile user of the same
host, a stopped node, and a load of the page while that user has the port or one of the browser's connections.

**Cause.** A browser trusts whatever answers at an `http` origin. The forged page reads the tab's session token, and what
the user types.

**Failed attempts.** Each was built, and run once in Chromium against a real node, with three reloads and then a forced one.

| Attempt | The forged page had the session at |
|---|---|
| The page is cached as `immutable` | the first reload |
| A service worker serves the page | the second, because the first fetches the worker from the same port |
| The worker's script is cached as `immutable` too | the second, after `Clear-Site-Data: "cache"` in an answer to the page |
| The page's requests also omit credentials, which disables that header | the forced one, which bypasses the worker |

The last narrows the attack, but was not kept. Browsers are specified to fetch the worker again after a day, and until then it would serve the previous page
after an upgrade. It also ran without the Trusted Types policy.

**Why no page at this address can close it.** The forged page needs no secret to get the next tip, only to be shown. A forced reload or a
new profile takes the page from the port before any of the inbox's code runs, and over `http` the browser checks nothing. So a fix needs another
origin: `https` with a certificate that the user installs, or a private file, which fails through a tunnel and in sandboxed browsers.

**Fix.** `treecast inbox` now opens a private file. It holds the whole page as data URLs, because a browser imports no module from a file, and a session that the command
has obtained over [TLS](../client-channel.md). The page sends only envelopes, so the port's holder supplies no code and reads nothing. It works through a tunnel if the command runs on the browser's computer.
The node lets a file's origin read only the answer to an envelope of a session, because any site's sandboxed frame has that origin too.

**Rejected, without building.** A certificate in the user's trust store differs by browser and system. Chromium's flag for a pinned key needs a profile of its own.
A random `NAME.localhost` per login defeats kept connections, but not a reload.

**Left open by that fix.** `inbox --no-browser` still printed a link to a page at the port, with a warning. That option now prints the file's URL,
and the node serves no page at all, so no bookmark or program can lead a user to one. All browser tests now run on the file.

**A bug of that fix.** An independent test found that a full home directory then left no way to open the inbox. The file now goes to `XDG_RUNTIME_DIR` in that case, and the error names that variable.
The shared temporary directory was rejected, because another user could later put a page at the same URL. The test is `TestInboxFileIsInTheRuntimeDirectoryIfTheHomeIsUnwritable`.

**Cost.** Scripts that took a login code from the link, and callers of `CreateInboxURL`, must change. A sandboxed browser may need a copy of the file.
The file is tested only in Chromium on Linux, and not in a snap package.

**Test.** `TestInboxFromItsFileLoadsNothingFromAnotherListener` and `TestInboxFromNoBrowserLoadsNothingFromAnotherListener`. Each failed before its fix.
