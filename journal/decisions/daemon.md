# The daemon's hot path

## Problem

1,000 to 2,000 stations must share 32 cores in a test. Each receives and sends about 100 datagrams and syncs about 40
times a second, so nearly every input finds the process asleep. The cost is wakeups, not work.

## Design

There is no engine goroutine. The receiver, the timer, the writer and each HTTP request take one mutex, call the engine,
call `Advance` once and send its datagrams. A sync runs outside the mutex. `recvmmsg`, `sendmmsg` and `timerfd_settime` are
raw system calls, since an ordinary one wakes the runtime's monitor thread (sysmon). A short `recvmmsg` proves that the
queue is empty, so no call is spent on `EAGAIN`.

## Alternatives

Real processes: 30 daemons around a stand-in engine that only makes I/O. Each has 100 datagrams in, 100 timer-driven
datagrams out and 40 syncs a second. The machine is a shared, loaded 32-core Xeon VM. Each row changes one thing from the
first; three interleaved runs of 2 s. CPU is in ms per second and process.

| Variant | CPU, ext4 | Context switches/s | CPU, tmpfs |
|---|---|---|---|
| Raw calls, timerfd, GOMAXPROCS=1 | 18.3, 16.7, 18.3 | 640 | 12.6, 11.3, 12.0 |
| Ordinary system calls | 22.7, 20.8, 24.6 | 950 | |
| A Go timer instead of the timerfd | 23.1, 22.5, 26.3 | 1,280 | |
| GOMAXPROCS=2 | 17.3, 18.5, 18.1 | 680 | |
| GOMAXPROCS=32 | 18.7, 21.5, 20.3 | 710 | |
| **Timer slack of 1 ms (chosen)** | 15.5, 13.7, 14.9 | 425 | 11.7, 12.4, 12.0 |
| Write and sync as raw calls (the floor) | 14.1, 12.7, 14.4 | 345 | 10.3, 11.5, 10.5 |

- Adding one kind of input at a time to the first row (one run) gave about 52 µs per received datagram, 45 µs per timer
  with its datagram, and 63 µs per sync on tmpfs or 195 µs on ext4. The same write costs 5 and 45 µs in a tight loop.
- A sync on ext4 cost 10 context switches: sysmon polls every 20 µs, then hands the processor to a second thread. Timer slack
  slows that polling and gains 17%. It gains nothing on tmpfs, where the sync does not block. The price is that a slow sync
  holds the engine up for an estimated 2 ms before the hand-off.
- The floor cannot ship: a stalled raw sync would keep the only processor, or block the garbage collector. Linux AIO or
  io_uring could gain at most the remaining 7%, and would bypass the injectable file system, so neither was built.
- Wrong guess: that GOMAXPROCS=1 would matter much. Two processors cost the same, and 32 cost 14% more.
- `CLOCK_BOOTTIME` needs one real system call per wakeup. It is included in every row.

What remains is the number of wakeups, which only the engine can lower: by sending on the arrival of a datagram instead of
on a timer just after it, and by fewer syncs.

## With the real engine

One `gonogo run` of 100 stations on 3 towers at 15 decisions/s and 20% loss (storm density), on ext4, sampled for 6 s.
The figures include the HTTP API.

| Station | CPU, ms/s | Datagrams in, out per s | Syncs/s | Context switches/s |
|---|---|---|---|---|
| Median | 12.6 | 30, 38 | 31 | 282 |
| Mean | 15.7 | 80, 100 | 33 | 329 |
| Busiest | 68.9 | 889, 1,037 | 76 | 1,162 |

Anonymous memory was 7.7 MB at the median and 8.7 MB at most. [memory.md](memory.md) accounts for the rest of the RSS.
A binary with the daemon and the stand-in engine alone, built without cgo, had an RSS of 23 MB.
