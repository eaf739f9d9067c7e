# The release archives lacked their dependencies' licence notices

**Found.** By an earlier test of the first release.

**Cause.** The build copied only the project's own files.

**Fix.** `tools/release/notices` collects them for each target.

**Test.** `tools/release/check` compares the file with the program's own list of modules.

**Cost.** None.
