# A centre erased its history when an empty file was missing

**Found by.** An independent model's test of ea77f21, with a restore that skipped `centre/marker.manifest.*`.

**Cause.** Pebble starts a new database wherever it finds no marker, and deletes the tables there as obsolete.

**Fix.** A directory with a table or a log must hold a database, or the centre refuses to start. It has no cost.

**Test.** `TestMissingMarkerFileRefusesTheStartAndDeletesNothing`.
