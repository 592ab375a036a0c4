# When relays report through a root

This design was deleted and then restored for field relays: see [one-route.md](one-route.md).

All figures are simulated, on tuning seeds.

## Problem

`fleet-wide` had 96% GO and a mean wait of 26 s, where release 0.2.0 had 100%. A log of the plans showed a positive feedback. A root was chosen only under load, and only
if its extra hop left time to spare. As the load rose no plan had that time, so large groups went back to an exchange among all their relays, which raised the load.

## Options

A long route is one on which a root halves the links of a level, those to the members included.

| Rule | `fleet-wide`: GO; wait | `scattered` | 13 `surge` fleets with wide groups |
|---|---|---|---|
| Under load, with time to spare | 96.1%; 26.1 s | 99.55%; 17.8 s | |
| Under load, if it predicts no less GO | 96.1%; 26.1 s | | |
| Under load, whenever it is feasible | 99.0%; 25.0 s | | |
| That, and a long route at any load with time to spare | 100%; 23.1 s | 100%; 14.8 s | +0.1 points |
| A long route on shared links whenever it is feasible | 99.8%; 24.2 s | 100%; 15.6 s | +1.0, with 13% fewer bytes |
| That, and a long route at any load with time to spare (kept; 20 s of load) | 100%; 20.4 s | 99.98%; 14.6 s | |

The 16 s storm is the same in the rows that were run on it, the first, fourth and fifth.

## Wrong guess

I expected a root to lengthen the wait, since it adds a hop. A relay then has fewer links, each gets frames more often, and the wait fell by 3 to 5 s. The second row fails
because one decision's prediction does not see what it costs the others.
