# The main job with a 16 s deadline.
name: storm-16s
duration: 60s
fleet: {stations: 2000, towers: 50}
load: {rate: 300, no_vote: 0.02, missing_vote: 0.005, rounds: 50, deadline: 16s}
