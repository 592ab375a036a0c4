# Peak load on links that fade for 50 ms at a time.
name: short-fades
duration: 60s
fleet: {stations: 2000, towers: 50}
network: {loss: 0.2, burst: 50ms}
load: {rate: 300, rounds: 50, deadline: 24s}
