# Costs of single components

Figures of release 0.2.0, each with its command. They have not been measured again since.

## Writing and checking a history

A synthetic history the size of the storm has 36,000 decisions. These are the worst of three runs on
two cores of a shared, busy AMD EPYC machine. Times marked * include about 4 s per storm for generating the entries.

    GOMAXPROCS=2 go test ./internal/testbed/history ./internal/testbed/check -run '^$' -bench . -benchtime 1x -count 3

| File | Size | Write* | Read |
|---|---|---|---|
| `.jsonl` | 851 MB | 12.7 s | 6.2 s |
| `.jsonl.gz` | 33 MB | 13.0 s | 6.8 s |
| `.jsonl.zst` | 16 MB | 9.2 s | 6.4 s |

| Checking from memory | In all* | Of which after the last entry | Live heap |
|---|---|---|---|
| 2,000 stations, 36,000 decisions | 5.7 s | 0.3 s | 92 MB |
| 20,000 stations, 360,000 decisions | 63 s | 3.9 s | 898 MB |

## The proxy

On a 32-core AMD EPYC virtual machine, four workers forward 250,000 datagrams a second between 2,000 sockets with
no drop and 0.6 ms of mean lateness, in the worst of three runs:

    go test ./internal/testbed/proxy -run '^$' -bench Forwarding -benchtime 3000x

## The API

Measured in one process on one core of a shared 32-core Xeon, over a scripted engine, with
`go test ./internal/server/api -run '^$' -bench . -benchmem -cpu 1 -count 3`. Each figure is the worst of three runs.

| Work | Time | Allocated |
|---|---|---|
| Building the server and its schemas | 2.4 ms | 493 kB |
| A vote, handler only | 31 µs | 6.5 kB |
| A vote, with the client and loopback TCP | 129 µs | 15.6 kB |
| An event, from the engine to `Stream.Next` | 45 µs; 26 µs in batches of 16 | 3.1 kB |

## Reconciliation

Bytes sent per member, headers included, and the time until all members know the group's outcome. Simulated at 20% loss
on direct paths, as the mean of 10 seeds (`go test ./internal/station/recovery -run TestTrafficIsLinear -v`):

| Case | 10 members | 40 members |
|---|---|---|
| All at K-1 | 402 B, 3.4 s | 490 B, 4.9 s |
| One member at K+1, the rest at K | 395 B, 4.5 s | 612 B, 6.0 s |
| Split | 404 B, 3.2 s | 501 B, 4.4 s |
| All at K, and the initiator dark for 30 s | 3,108 B, 63 s | 3,681 B, 90 s |
| All at K, and half the group dark for 30 s | 3,935 B, 35 s | 4,749 B, 37 s |

## The fleet file

Parsing takes about 5 ms and allocates 1.5 MB for 2,000 stations, and 39 ms and 13 MB for 20,000
(`go test -bench Parse -benchmem -cpu 1 ./internal/domain/fleet`, one AMD EPYC core).

## The store

| Load | Batches a second | Bytes a batch | Written |
|---|---|---|---|
| Calm: 1 change a batch | 5.5 | 4,100 | 1.9 GB a day |
| Storm: 20 changes a batch, 70 live decisions | 35; 70 at a relay | 4,500 | 0.16 MB a second; 0.32 |

Bytes a batch are measured, with checkpoints and archiving, and without the file system's journal and the device's own
amplification. The rates are those of the `everyday` and `storm-16s` scenarios, and the last column is the product. An idle station writes one checkpoint an hour, and one page every 10 minutes to time its disk.
Over 20,000 storm batches, archive compactions raise the mean to 5,000 bytes. The median write took 1.0 to 1.3 ms in a busy virtual machine (AMD EPYC, ext4).

With 1.2 million synthetic decisions of 5 to 40 members, the archive takes 52 bytes a decision, or more with longer and more varied actions.
From a warm page cache, opening it takes 30 ms, a lookup under 30 µs, and a list of 100 decisions from any time 0.3 to 2 ms.

```sh
GOMAXPROCS=1 go test ./internal/storage/store -run '^$' -bench 'Write$' -benchtime 1000x
go test ./internal/storage/store -run '^$' -bench LargeHistory -benchtime 200x
```
