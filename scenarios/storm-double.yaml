# The main job at 600 decisions a second.
name: storm-double
duration: 60s
fleet: {stations: 2000, towers: 50}
load: {rate: 600, no_vote: 0.02, missing_vote: 0.005, rounds: 50, deadline: 20s}
