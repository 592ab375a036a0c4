# Stations drain, exit and restart under load. None may abstain or miss an execution.
name: rolling-restart
duration: 40s
fleet: {stations: 60, towers: 3}
load: {rate: 6, group_size: {min: 5, max: 10}, rounds: 10, deadline: 8s}
faults:
  - {kind: drain, at: 2s, for: 1s, every: 4s, count: 2, select: random}
  - {kind: drain, at: 12s, for: 3s, every: 16s, count: 1, select: busiest}
