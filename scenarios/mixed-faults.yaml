# Every kind of process fault at once, with wrong clocks and a partition, under a light load.
name: mixed-faults
duration: 30s
fleet: {stations: 80, towers: 2}
load: {rate: 10, group_size: {min: 3, max: 10}, no_vote: 0.05, missing_vote: 0.03, rounds: 15, deadline: 10s}
faults:
  - {kind: clock_skew, at: 4s, for: 9s, count: 3, select: random, offset: 2s}
  - {kind: clock_skew, at: 8s, for: 12s, count: 3, select: random, offset: -2s}
  - {kind: partition, at: 12s, for: 6s, share: 0.3}
  - {kind: kill, at: 5s, for: 1s, every: 7s, count: 2, select: random, disk: empty}
  - {kind: kill, at: 9s, for: 1s, every: 7s, count: 2, select: random, disk: stale}
  - {kind: kill, at: 2s, for: 1s, every: 3s, count: 2, select: random}
  - {kind: pause, at: 3s, for: 5s, every: 6s, count: 2, select: random}
  - {kind: disk_stall, at: 6s, for: 6s, every: 10s, count: 2, select: random}
  - {kind: disk_full, at: 7s, for: 6s, every: 10s, count: 2, select: random}
