# Telling a torn write from damage

## Problem

Format 1 packed frames of about 40 to 400 bytes end to end, and took "invalid frame, no valid frame after it" for a torn
tail. Its test flipped single bits, which always leave the later frames. Disks lose sectors and pages. One garbled page at
the end of the log held dozens of confirmed frames and the empty frame of the clean stop, so executed GO decisions came
back as `abstained`. Every append also rewrote that page, and every start rewrote both segments and pebble's manifest.

## Options

| Option | Pages a batch | Verdict |
|---|---|---|
| One frame per page, nothing else | 1 | Protects earlier frames. A zeroed last page still looks like a write that never happened |
| Every frame twice, one sync | 2 | Repairs one page. Doubles the wear, and both copies probably share a flash page, where the loss is silent again. Not built |
| A confirmed sequence number in a second file | 2, and a second sync or a window without cover | Not built |
| Treat every unclean stop as a lost disk | 1 | Turns each crash's `abstained` into a question to the group. Not built |
| One frame per page, and every sector always valid | 1 | Chosen |
| The same, with a copy of the previous frame in the page's spare room | 1 | Repairs most pages, but not a checkpoint: falling back to the older segment needs both files, and so a third for the next checkpoint. Not built |

The chosen design asks for proof that a frame was *not* confirmed. Unused sectors carry a checksum too, so the location of
the next frame holds a valid older sector if the write did not complete. With no such sector, the log may have lost
confirmed frames, and the disk counts as old. A later sector that names a missing frame as confirmed refuses the start.
The price: flash that garbles the page it was writing at a power loss causes a recovery from the group that was not needed.

Details that the first sketch had wrong:

- The checkpoint that saves "this disk is old" can overwrite the damage, and be torn. The log would then look clean. Its
  sectors therefore carry a flag until it is synced.
- A checkpoint that grows the file would leave missing sectors when torn or out of space. The file now grows in a sync of its own.
- Rewriting the segments at start guarded against pages that a failed sync had marked clean. A sync followed by
  `POSIX_FADV_DONTNEED` reads what the disk holds with no write, which also lets a station start on a full disk.
- Pebble appends to its manifest, which rewrites the page that lists the older tables. The file system wrapper now replaces
  the whole manifest by a rename. With that switched off, `TestWritesNeverEndangerConfirmedData` fails.

The empty frame at a stop and when idle is gone. It would only have turned a recovery into a refusal.

## Results

Zeroed and garbled runs of 512 B, 4 KiB, 64 KiB and 256 KiB, at every sector or page of both segments, after a clean stop
and after a power loss, for three kinds of last frame: of 16,896 cases, 16,224 recovered everything, 356 marked the disk
as old, 316 were refused, and none lost a frame silently. 1,200 writes torn at random sectors were all read as torn or complete.

Real files, 90 batches a second, GOMAXPROCS=1, three alternating runs of 1,000 batches in a loaded virtual machine:

| | Format 1 | Format 2 |
|---|---|---|
| Calm, bytes a batch | 4,145, 4,166, 4,145 | 4,116, 4,112, 4,112 |
| Storm, bytes a batch | 4,653, 4,657, 4,682 | 4,510, 4,534, 4,506 |
| Calm, median ms | 1.50, 1.03, 1.00 | 1.21, 1.04, 1.16 |
| Storm, median ms | 1.44, 0.96, 1.06 | 1.29, 1.12, 1.09 |
| Calm, CPU ms with the benchmark's sleep | 0.84, 1.08, 1.04 | 1.22, 1.13, 1.17 |
| Storm, CPU ms with the benchmark's sleep | 1.18, 1.06, 1.16 | 1.32, 1.28, 1.18 |
| Calm, bytes at a loop device with journalled ext4 | 6,066, 6,164, 6,066 | 5,734, 5,722, 5,726 |
| Storm, the same | 6,643, 6,676, 6,668 | 6,434, 6,426, 6,455 |

The last two rows include creating the directory. The guess was that a page per frame would cost bytes. It does not: the
kernel already wrote a whole page per sync, and two when a frame crossed a boundary, which pays for the more frequent checkpoints.

## A directory that disappears

A sync succeeds on a deleted file. After each sync the store therefore compares the inode at the active segment's path with
the one it opened, and reads back the previous frame's header, which exposes a copy over the file. Maintenance checks the other
three paths each second. Checking all four at each write cost about 0.1 ms more CPU.

In a tight loop the check seemed to raise the median from 0.22 to 0.34 ms: after a `stat`, Linux updates the file's times at
the next write. `statx` for the inode alone, with `O_NOATIME`, took that back. At 90 writes a second each write updates the
times anyway, and the two showed no gain (median 1.16 and 1.08 ms against 0.99 and 1.04), so they were dropped. The benchmark is now paced.
