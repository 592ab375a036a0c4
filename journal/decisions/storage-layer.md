# One storage layer under the archive and the centre's database

**Problem.** Both opened pebble with their own options, logger, listener, scans and count of readers, and the centre borrowed the store's fence through a wrapper.
A fix reached only one of them: the centre ended a manual compaction at a failure and refused a missing marker file, and the store opened a truncated table.

**Choice.** `storage/kv` has the opening, the fence, the guard of the directory, scans, batches, the replacement of an instance, and the repair.
`Store` went from 78 methods to 60, with the write marker, the clock samples, the lost logs and the history gap as types of their own.
`Database` went from 89 to 55: `disk` owns the directory, its faults and the header, and `cache` the copies in memory.

**A wrong estimate.** The plan expected 400 lines fewer. The source grew by about 240, of which about 135 are [two](../bugs/storage/damaged-manifest-panics.md) [fixes](../bugs/storage/unreadable-sector.md).
The fence, the largest part, was already shared, and the rest of the saving went into the boundary of the package.

**Not shared.** Names and retention only look alike. A station stores versions of names in a file and deletes single records; a centre stores times of names in its database
and deletes whole days. One mechanism would need a new format for one of them. The centre does not use the repair, which reads no range deletions.

## Libraries that were considered

| Library | Why it is not used |
|---|---|
| renameio | It would save about 3 lines of `base/durable`, and does not sync the directory. The other routines differ on purpose: `kv` writes through pebble's file system, the unsaved alarms must not sync, the token file's draft is its lock, and the controller has one fixed temporary name, which a crash cannot multiply |
| `flock` on the directory in place of the token file's draft | Tried, and 12 lines shorter. Any user who can read the directory could then block a revocation |
| yaml.v3 for goccy/go-yaml | Each executable has one of them. yaml.v3 refuses a file that starts with `%YAML 1.2`, which the node's module reads today, and reads `010` as 8 and `1.5` as the integer 1. The code around it would be no shorter |

One encoding of a spec for new writes would add code: stored data keeps both decoders, and each of those is also its encoder.
