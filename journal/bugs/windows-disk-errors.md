# Windows: bad sectors were not recognized, and renames were not repeated

Found by a reading of the first release.

Only `EIO` counted as a device error, which Windows never returns, and a rename failed while a virus scanner had the file open. `isEIO` now knows Windows' codes, and a rename is repeated for 2 s.

**This is compiled and vetted for Windows, but has not run there, and has no test.**
