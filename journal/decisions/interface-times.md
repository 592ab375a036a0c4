# Times of the commands, the API and the page

## Problem

Decisions had been timed at 20,000 stations, and the other interfaces had not. A station with such a fleet file also took 0.35 s of CPU to start and 23 MB,
which limited a test machine to 830 stations.

## Method

Real processes on loopback, on a 32-core AMD EPYC machine that other work kept fully loaded. The figures are CPU seconds, of one run unless a range is given, and vary by a third.
The station lists are generated: 40 stations on a tower, names with spaces, and rows in no order of towers. The centre's database has 2 million decisions among 20,000 stations
(`BenchmarkHistory` with `-history-size 2000000` and its station count raised). **No station of that fleet ran,** so the real centre saw all of them as silent, and every export ended as incomplete after its last row.
A fleet that reports is in the second table, with scripted stations.

| Interface | 40 stations, no history | 20,000 stations | Afterwards |
|---|---|---|---|
| `fleet build`, new; over a file | 0.02; 0.02 | 1.4; 1.5 (99,900 stations: 6.2; 7.1) | |
| `fleet check`; `node check`; `fleet sign` | 0.01; 0.01; 0.02 | 0.13; 0.12; 0.40 (99,900: 0.6; 0.5; 1.9) | |
| `fleet publish --wait 0s`: command + centre | 0.01 + 0.01 | | 0.2 + 1.2, with the centre still starting |
| Station, first start, until its API answers | 0.05 | 0.27 to 0.31 | 0.19 to 0.23 |
| Station, restart | 0.04 | 0.32 to 0.37 | 0.16 to 0.21 |
| Station's private memory, first start; restart | 7.2 MB | 18.9 to 19.0; 19.6 to 19.9 MB | 17.9 to 20.4; 17.4 MB |
| Station: `status`, `list`, `plan`, `/metrics`, reload | | | Each at most 0.04 |
| Wired relay's start; its first 8 s | 0.07; 0.5 | 0.65; 6.2 | |
| Centre's start; its first 90 s | 0.09 | 0.60 | 0.40; about 60 |
| `status` at the centre: command + centre | 0.02 | 0.18 + 0.07 | |
| `stations`; with `--json` | 0.03 | 0.26 + 0.11; 0.44 + 0.19 | |
| `alarms`; `alarms history` | 0.02 | 0.09 + 0.12; 0.06 + 0.02 | |
| `list` of 100, also by outcome or group | 0.02 | At most 0.04 + 0.11 | |
| `list` of 1,000, by time or member | | | 0.2 + 0.3 |
| `get`; `fleet get` | | | 0.02 + 0.03; 0.08 + 0.04 |
| `export` of 50,000 decisions, centre only: CSV | | 10.6 to 11.7 | 5.6 to 7.9 |
| The same as JSON Lines | | 8.7 | 6.5 to 7.5 |
| `/metrics` at the centre, 7 MB | 0.004 | 0.6 | 0.6 |
| `check` of a history; with both reports | 0.12 (160 stations, 331 decisions) | 2.5; 2.6 (13,578 decisions) | |

With 20,000 scripted stations that all report, in CPU milliseconds of the centre and its client together, one run each:

    GOMAXPROCS=2 go test ./internal/centre -run '^$' -bench LargeFleet -benchtime 3s

| Work | Before | After |
|---|---|---|
| One idle second | 165 | 89 |
| Whether one station has a controller | 13 | 0.0004 |
| `/v1/alarms` | 55 | 22 |
| An empty page of `/v1/decisions` | 33 | 23 |
| `/v1/stations` | 258 | 209 |
| Gathering the metrics | 309 | 306 |
| One second with the page open | 294 | 180 |
| The page in chromium: wall time to load; longest task | 1.4 s; 114 ms | 1.4 s; 116 ms |

## What changed

| Cause | Change | Gain by itself |
|---|---|---|
| The centre copied its table of all stations, 8 MB, to read one: twice a second, for each list, and for each member with an `unsaved` alarm | `FindStation` | 13 ms for each read. With no reports the table is empty, so the real centre did not show this |
| The centre read the clock two or three times for each station, and built every station's state to find the alarms | One reading, and only states with an alarm are kept | Not measured apart from the previous change |
| Each empty cell of names in a CSV export allocated a 4 kB writer | An early return. Two smaller savings came with it | 11% of the export's profile, and much of its garbage |
| A restart parsed the fleet file and its identical accepted copy | `Reload` compares a digest | 0.09 s in the profile |
| All members were ordered by distance with an insertion sort | A sort | 45 ms in the profile, and now 5 ms (`BenchmarkListAllMembers`) |
| Three maps had an entry for each station | The sorted rows, an array of indexes, and an array of positions | About 2 MB |

## What failed, or was left

- A path for ASCII names around the Unicode tables gave no gain that three alternating runs could show (50 to 64 ms against 54 to 67 ms), and was removed. `BenchmarkParse` had been failing on a key that `Build` refuses.
- I expected the page and the filtered lists to be the worst, and both were fine.
- A station still holds 10 MB more than in a small fleet. The rows are 5.5 MB of that, and 96 of a row's 280 bytes are a backup link that most lack. A `unique.Handle` for it would save 1.8 MB and keep rows comparable.
  Rows that all stations of a machine map from one file would remove the rest, but are no simple representation.
- `fleet build` spends most of its time on one X25519 operation for each key, which finds equivalent keys. It runs rarely.
- A centre that starts while all 20,000 stations are unreachable takes most of a core for 90 s, and a wired relay a third of one. Neither was profiled.
- The centre's metrics are 80,000 series, and most of their time is in the Prometheus library. One scrape in 15 s is 4% of a core.
