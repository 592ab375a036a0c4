# Traffic on backup links broke other decisions' guarantees

All figures are simulated. The [design](../../decisions/backup-link.md) had left this open, in the belief that only capacity held back at all times could prevent it.

## What filled the towers

That belief was wrong. A log of every datagram by tower, path and sender showed that most of the moved bytes were no decision's. In the 17-fold surge, backup links took up to 88% of a tower that its own relay filled to 58%.

| Cause | Seen in `extreme-backup` | Now |
|---|---|---|
| An overdue frame went on all four paths | 1214 | One copy. The paths take turns, and one that was just heard is first |
| A copy on the station's own tower was not charged to its scheduler | 1214 | It is charged |
| Each dead path of each link was probed every 0.4 s, and each handshake with a silent peer was copied | 2087, 1214 | Both share a tenth of the relay's capacity |
| A handshake from a backup address passed for a possible clone: 8 probes on 4 paths | 2087, where they were the largest part | A declared address starts none, and a learned one uses 2 paths |
| A peer was suspected before its backup path could answer, which started failovers | The surge | Suspicion waits for that, up to 0.3 s |
| The moved cell took a whole tower | 2062, 1279 | It keeps to what the tower's relays advertise as unneeded, and has at least a fifth |

Violations, with each column adding to those on its left:

| Seed | Before | One copy, charged; later suspicion | Limit on the moved cell | Paced search | No clone probes | Without backup links |
|---|---|---|---|---|---|---|
| 1214 | 5 | 0 | 0 | 0 | 0 | 0 |
| 1279 | 16 | 10 | 1 | 0 | 0 | 0 |
| 2062 | 9 | 8 | 0 | 0 | | 0 |
| 2087 | 6 | 6 | 2 | 8 | 2 | 0 |

The limit on the moved cell had been tried before, and gained nothing then, because the other causes hid it. Seeds 3 to 20 of the surge had 4 runs with violations, and now have none.
In 300 ms fades, one copy also lowered the bytes on backup links from 20.6% to 14.9%, at the same 100% GO.

Dropped: no copies while the peer is heard and the relay is over its capacity. It was meant for seed 3105, which collapsed further with it.

## Slow backup links

GO in percent, for 40 stations whose tower is dark for 14 s, with a deadline of 30 s. Without backup links every decision waits for the tower, and reaches GO.

| Change | Wired, 20% loss, 32 kbit/s and 300 ms (8 seeds) | Wired, no loss, 300 ms (3 seeds) | Field, no loss, 300 ms (3 seeds) |
|---|---|---|---|
| Before | 94.7 | 93.6 | 57.2 |
| The slack covers members that moved after the plan, and the changes above | 99.5 | 98.0 | 63.7 |
| A plan is lossy if its route answers over such links | | 98.0 | 75.7 |
| A relay reports the path in use, without testing the others | 99.5 (6 seeds) | 98.0 | 87.5 |
| Suspicion waits at most 0.3 s | 98.7 (6 seeds) | 100 | 96.4 |
| Such plans take no slowdown below 1 | 99.8 | 100 | 96.4 |

A guaranteed plan's slack also covers the capacity that its moved cell has lost since: `extreme-backup` 4102 went from 18% to 43% GO, against 38% without backup links. Before that change, backup links raised the GO rate
by over 2 points in 76 of seeds 4001 to 4150, and lowered it by as much in 4. Three of those fleets broke promise 2, and three did without backup links. The three with backup links were the [backlog of an outage](outage-in-overload-gives-no-go.md).

Adverts also listed each untested backup link as down for some seconds after a start, and so whole towers as dark.

**Open.** A field relay with 30 members on 32 kbit/s gives 76% against 84% without backup links, over three seeds of a 15 s outage. Its own link overflows, so it takes 4 to 8 s to find the outage. Three attempts did not help:

| Attempt | GO against about 67% at that time |
|---|---|
| Pace the relay to its backup link | 49%. Its slowdown and its queue reached the plans of all neighbours |
| The relay ignores its backup link | 68%. Helpers serve the members, and nobody reports their links |
| A `busy` plan also waits for the primary links | No change |

## Smaller ones

- **Two opposite one-way links.** A path counted only if it worked both ways, and a frame with only an acknowledgement was never copied. The active path is now the one that last delivered, and a peer that asks again for an
  acknowledgement that it should have gets a copy.
- **A restart cleared `link_down`.** A link that a new process has yet to test is now unknown, and the centre keeps its last state.
- **The wait in 5 s fades.** One cell's estimate was often twice the pooled loss by chance, and its plans had up to 21 s of slack. Such an excess now counts after 25 fades: the three worst of 7 seeds went from 19.3, 16.5 and 16.9 s to 15.1, 13.8 and 15.3 s.
- **Primary links that fail in fades** were a known issue because one seed, of 42 decisions, was under 93%. Over 16 runs the mean was 96.7% before and 97.2% after. Most losses are plans of the first 2 s, which still count on two links. The test now takes four seeds.

## Results

Seeds 31 to 33, which were not tuned on, with 70% cellular and 30% radio backup links where a scenario has none. No run had a violation or a far-off prediction.
The regional storm and two runs of `tower-dark` are of ce0b61ac, and the others of bfac3a65.

| Scenario | GO, % | Other |
|---|---|---|
| `regional-storm-backup` | 97.46, 96.79, 97.05 | A wait of 6.3, 6.4 and 6.2 s, and no execution split |
| `hurricane` | 92.77, 93.65, 93.98 | |
| The same, with a second carrier | 93.34, 93.98, 93.20 | |
| `tower-dark` | 99.96, 99.91, 99.91 | |
| `fades` at 30 s, on 240 stations | 100, 99.93, 99.77 | |
| `long-fades` | 99.11, 98.83, 97.76 | A wait of 15.7, 13.9 and 13.3 s |
| `storm-16s`, on 240 stations | 100 each; 99.86, 100, 99.91 without backup links | 0.24% of the bytes on backup links |
| `quiet-day` | 100 each | 6.7 MB a month on a backup link |

`extreme-backup` had violations in 8 of seeds 3001 to 3500 at 950969a5, and in 3 of seeds 4001 to 4150 at e5ace1b7.
