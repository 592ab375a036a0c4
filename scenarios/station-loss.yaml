# Execution splits: every 20 s a station is killed, for longer than the two-minute deadline.
name: station-loss
duration: 240s
fleet: {stations: 800, towers: 20}
network: {loss: 0.1}
load: {rate: 12, group_size: {min: 5, max: 20}, rounds: 50, deadline: 120s}
faults:
  - {kind: kill, at: 100s, for: 130s, every: 20s, count: 1, select: random, disk: keep}
