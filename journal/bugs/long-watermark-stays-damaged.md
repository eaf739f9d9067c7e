# A watermark with trailing bytes hid every later erasure

An independent test of the store suspected it by reading. The node overwrote the file's start, so its checksum never became valid again.

The start now truncates the file, at no cost. `TestWatermarkRevealsAnErasedOrRestoredLog` shows it on real files, in one process.
