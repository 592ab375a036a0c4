# Groups with no locality at all.
name: fleet-wide
duration: 60s
fleet: {stations: 2000, towers: 50}
load: {rate: 100, spread: 0, rounds: 50, deadline: 30s}
