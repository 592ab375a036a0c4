# A data directory reappeared after it had been moved away

**Found by.** An independent model saw it once, in a load of real processes.

**Cause.** A write checks that the log's path still leads to its file, and then advances the write marker. If the directory moves between the two, the marker's exchange fails.
The store then built a new marker, which created all its parents. No write was lost, but `mv` would put the old directory inside the new one, so the station could not resume.

| Option | Result |
|---|---|
| Create the marker's directories without their parents | The file system interface has no such call, and bypassing it would end the tests of a full disk |
| **Check the directory again before a marker is replaced** | Chosen. A move that makes the exchange fail is then always seen |

A move within the replacement itself, as at a start, can still create the directory.

**Test.** `TestDirectoryThatIsMovedDuringAWriteIsNotCreatedAgain`.
