# The documented Go package could not be used

**Found.** By an earlier test of the first release. `go get treecast/client` fails, and the page gave no other way.

**Cause.** The module has no public address.

**Fix.** The API page builds a program against a clone, in a Go workspace.

**Test.** `runGoExample` in `test/api_test.go` runs the page's program and commands.

**Cost.** None.
