name: demo
seed: 1
duration: 18s
fleet: {stations: 32, towers: 2, wired_relays: 2}
network: {loss: 0.2}
load: {rate: 2, group_size: {min: 5, max: 10}, no_vote: 0.08, rounds: 50, deadline: 24s}
faults:
  - {kind: kill, at: 2500ms, for: 1s, count: 1, select: busiest, disk: keep}
