# Peak load in which each group spans many towers.
name: scattered
duration: 60s
fleet: {stations: 2000, towers: 50}
load: {rate: 300, spread: 8, rounds: 50, deadline: 25s}
