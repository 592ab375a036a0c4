# The links of regional-storm. Two of the 20 towers go dark as the load starts, and stay dark.
name: dark-towers
duration: 30s
fleet:
  stations: 800
  towers: 20
  wired_relays: 2
  tower_rate: 3Mbit
  links:
    - {class: cellular, share: 0.75, delay: 20ms, jitter: 15ms, rate: 1Mbit, sync_time: 5ms}
    - {class: radio, share: 0.25, delay: 45ms, jitter: 20ms, rate: 200kbit, sync_time: 5ms}
network: {loss: 0.1, burst: 200ms}
load: {rate: 60, group_size: {min: 5, max: 14}, zipf: 0.2, rounds: 50, deadline: 28s, max_skew: 2s}
faults:
  - {kind: tower_outage, at: 0s, for: 120s, count: 2, select: random}
