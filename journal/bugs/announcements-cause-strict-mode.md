# One neighbor could make a node strict without any message

Reading the code found it.

**Cause.** A message counted toward the flood threshold at its first announcement.

**Fix.** Outside strict mode it counts when its body arrives or three uniform neighbors have announced it. In strict mode, where bodies are refused, one announcement still counts.

**Test.** `TestAnnouncementsWithoutBodiesCauseNoStrictMode`.
