# The store: a small log in front of pebble

## Problem

Every level is synced before it is advertised: about 40 batches a second of 5 to 40 level updates, in each of up to
2,000 processes on one machine. A confirmed write must never vanish silently, and a disk error must not end the process.

The first plan was pebble v2.1.7 alone, with its write-ahead log and an index of unfinished records. Reading its source
showed three obstacles.

1. **Damage passes as a torn tail.** `FormatWALSyncChunks` lets the reader prove corruption from a later chunk, but the
   read-ahead starts at the next 32 KiB block. Damage in the last block drops every batch after it, with no error. Test:
   60 synced batches, one random bit flipped in the log, 100 trials. 98 opened cleanly with more than the last batch
   missing (up to all 60), and none was refused. The guess that the newest format version would be enough was wrong.
2. **Write errors are fatal.** A failed commit or manifest write calls `Logger.Fatalf`, in the latter case from a
   background goroutine. A failed log rotation panics.
3. **Reads see unsynced writes.**

## Options

| Option | Verdict |
|---|---|
| Pebble alone | Fails 1 and 2 |
| Pebble, plus a file with the last confirmed sequence number | Not built. It closes 1 for process crashes only, and adds a write to each sync |
| `Fatalf` that blocks or exits its goroutine | Not built. The database can then never be closed |
| Own log for live state, pebble without a log for finished records | Chosen |

One batch of 20 levels, real files, GOMAXPROCS=1, three alternating runs on a shared, loaded machine:

| | Pebble's log | Own log |
|---|---|---|
| ext4, elapsed µs | 216, 179, 165 | 148, 127, 103 |
| ext4, CPU µs | 106, 87, 77 | 54, 47, 38 |
| tmpfs, CPU µs | 24, 16, 21 | 5.5, 4.2, 5.5 |
| Allocations | 21 | 1 |

## Design

This is disk format 1. [store-log-damage.md](store-log-damage.md) tells why its framing and its rewrites at start were replaced.

- Two segment files, overwritten in place. A segment starts with a checkpoint of the working set, which is also the index
  of unfinished records. A batch is one `pwrite` and one `fdatasync`, and levels never reach pebble.
- Each frame is synced before the next is written, so a valid later frame at any offset proves corruption. A test flips a
  bit in every byte of a log: all are refused except those in the last frame. An empty frame follows the last one at a
  clean stop and after 5 to 10 idle seconds.
- A failed sync is never retried, since the kernel may have marked the pages clean. The next write is a checkpoint in
  the other file. For the same reason, opening rewrites and syncs the segments and pebble's manifest before using them.
- Pebble runs on a file system that drops all writes after the first error and reports success. The disk is then as
  after a crash, pebble closes normally, and the store reopens it. Records leave the log only after a flush with no error.
- Pebble also takes a damaged manifest tail for a torn one. The log and the archive each record how far the archive got,
  which exposes that.
- Table statistics are off: that job calls `Fatalf` on a truncated table.

With 1.2 million records, opening and closing takes 10 ms, a lookup 17 µs and a page of 100 records 0.3 ms (warm page
cache). A page took 2 ms while 1,070 records were still in the working set, because a scan decodes all of them.

## Restored copies

Inode numbers alone miss a directory that is deleted and copied back, since they are reused. Birth times miss `cp` over
existing files. An identity file alone misses `rsync`, which skips it as unchanged. The fingerprint therefore has the inode
and birth time of the identity file and both segments, and the identity file's change time. Each case has a test.
