# Keeping history whole: retention, names, a full disk and migration

## Retention under a wrong clock

Format 1 counted age from the clock or the newest record, whichever was earlier. One decision opened 1,024 weeks ahead made
both wrong, and pruning erased everything.

| Option | Verdict |
|---|---|
| Count from the n-th newest record | Fails once the wrong clock lasts for n decisions |
| Ignore gaps between records above some size | Needs a guess, and fails for a clock that is wrong by less |
| Trust the clock if peers agree | A GPS week rollover moves the whole fleet |
| Also require the retention period in running time | Chosen |

Running time is summed on the monotonic clock and saved in each checkpoint. A crash loses at most an hour of it, which only
delays pruning. Each archived record holds the running time at its archiving. A single mark for the whole archive would not do:
a record written under a clock in the past sorts among the expired ones. Deletion is therefore by key, not by range.

## Names

| Option | Bytes a record | Verdict |
|---|---|---|
| Names in each record | 50 to 400 | Several times the record |
| A table of names by time | 0 | A reload under a wrong clock gives old or new decisions the wrong names |
| A table of names by version, and the version in each record | 1 | Chosen |

The version rises only at a rename, since IDs are never reused. Unless a member was renamed, neither a write nor a lookup
reads the archive. All new fields together raise the archive from 45 to 52 bytes a record on the benchmark's records, which
leave results, notes and times empty.

## A full disk

Format 1 closed a failed archive, so a full disk hid the history, and a restart waited for space. The archive now reopens
read-only. The store tries to open it for writing only after a 256 KiB probe file fits: a failed flush leaves just enough
space for the next open to succeed and the next flush to fail, which would interrupt reads each second.

## Migration

Rewriting the archive would take time and space in proportion to the history, and need its own crash recovery. A format 1
record starts with its level, which never reaches 65,535, so `ff ff` marks a new one and both stay in one database. Only the
log is converted, into new files, and the rename of `IDENTITY` commits it.

That rename sets the change time that the fingerprint covers. A crash right after it would have made every migrated disk look like a
restored copy, so the migration's checkpoint holds a fingerprint without that time, and the first write replaces it.

Format 1 cannot always tell damage from a torn tail. The migration treats the disk as old if the bytes before the next sector
boundary could be the start of the next frame. If fewer than 9 such bytes exist and the last frame is the empty one of a
stop or an idle period, it trusts the log; otherwise 1 clean upgrade in 60 would start a recovery.

Old records get no confirmation state. Calling `executed` "completed" would claim what no controller reported, and "pending"
would raise an alarm for each old GO. Applying that to every old record was wrong, as a run on real processes showed: a GO
saved before the upgrade and due during the downtime ended with no alarm at all. A GO with no execution state is therefore "pending".
