# Level encoding

## Problem

At high decision rates a relay's frames are mostly payload. a234a0f sent absolute levels at about a byte each, and repeated each in
several frames under loss. Nearly every value is the previous level plus one, which is one bit of information. A relative encoding is
acceptable only if it cannot be misread: a wrong level breaks the split bound, and nothing above the transport could notice.

## Options

| Option | Result |
|---|---|
| Absolute levels, a234a0f | About a byte for each copy of a value |
| A snapshot frame with every unacknowledged value | Rejected on paper. Entries would repeat 3 to 10 times a round trip, and need a window |
| Levels modulo 4, indexed by handle | Rejected on paper. It costs 2 bits for every handle in range, dead ones included |
| One parity bit in a reusable slot, with absolute entries for everything else | Chosen. [docs/reference/wire.md](../../docs/reference/wire.md) has its rules |

To measure the parity bits alone, bb9b44e was built with `needsSlot` always false in `transport/table.go`, so that every level is an
entry. That entry is longer than a234a0f's, so this overstates the gain over that release. Simulated: the storm with 400 stations, 10
towers, 50 rounds in 16 s and 20 s of load; GO rates of seeds 1 to 3.

| Decisions a second | Parity bits | Entries only |
|---|---|---|
| 60 | 100%, 100%, 100% | 96.6%, 94.3%, 97.6% |
| 120 | 95.1%, 97.3%, 97.2% | 72.5%, 72.3%, 75.3% |

Bytes hardly differ (98 against 103 kB a decision at 60 a second), because the scheduler fills the links either way. The gain arrives as
more frames, and so as faster levels.

## Checking it

The model in `table_test.go` runs the real slot and acknowledgement code, and may deliver any frame at any time, any number of times.
It requires that each delivered value was set on that channel, in order, and before its frame was sent, and that an acknowledged value is
the receiver's. The second condition finds most faults first, since a lost change shows before a wrong level does.

The first model did not finish 3 frames and 4 values in 100 s. Splitting it into one-channel and two-channel searches still left 10
million states for one channel, 4 frames and 4 values. Most of them differed only in ranges of parities that were all zero. Leaving those
frames out until the first change gave 221,000. Visited states are kept as 64-bit hashes, so the largest search skips a state with a
probability of about 1 in 10,000.

| Channels | Frames | Values | Kinds of value | States |
|---|---|---|---|---|
| 1 | 4 | 4 | All | 220,941 |
| 2 | 3 | 3 | All | 134,482 |
| 2 | 4 | 3 | Next level | 601,554 |
| 1 | 5 | 5 | All | 20,189,158 |
| 2 | 4 | 4 | All | 23,830,125 |
| 2 | 5 | 4 | Next level | 60,087,821 |

The first three run in the test suite, and the last three with `-deep-model`. None has a violation.

Each rule was then removed from the source in turn:

| Removed | Found by |
|---|---|
| Change only after an acknowledgement; entries in order of counter; a repeat leaves the level; a lower level gets no slot; a new entry unbinds | The model and the random workloads |
| A slot is bound in order of counter; a displaced channel's repeat leaves the level | The model only |
| Every frame repeats a change; parities from the newest frame; a closed channel displaces; a restart resets | The random workloads, and the model's own variants |
| A short acknowledgement is ignored after 256 frames | The exhaustive test, and the long outages |
| Acknowledgements from the newest frame only | Nothing at first. It needs a frame that is late by more than 256, so that workload was added |
| A repeat renews its slot's counter | Nothing at first. It needs 2 channels and 5 values, so that run is now a test of its own |

## Faults in the first version

All were found by reading or by the tests above, and each has a test.

- A late repeat of an entry, after another channel had taken its slot, lowered the level again. That level had been set, so it was safe.
- After a level decreased, its entry could equal an earlier one and pass for a repeat. The next change then delivered a level that was
  never set. Only a comment forbade decreasing; now it is harmless.
- A value that every frame repeats was never acknowledged with more than 64 frames in flight.
- A message could cut into the fragments of one that had started up to 0.5 ms early, which corrupted or lost it.
- Frames were filled by upper bounds of 16 or 46 bytes an entry, so they held at most 29, and entries could starve fragments for good.
  Now the frame is encoded once the bounds run out, and one fragment goes first.
- An outage was told from loss only if the first acknowledgement afterwards was a full one for a single frame. In a test with no other
  loss the estimate was 54%, with fades of 1.6 s.

## Wrong guesses

- The loops over a link's items looked like the reason for a slow simulation. They took 7% of the time, X25519 11%, and the rest was
  spread over cache misses. Side by side on one core each, the run above at 60 a second took 28.1 s with a234a0f and 27.7 s with the new
  transport. Fewer map lookups and a tighter layout left the history identical and gained nothing measurable (29.6 s of CPU each).
- After a tower's outage each link waits for its own next probe, so restarting the probes of all when one returns should help (7b6ba7f).
  With 200 stations and a 4 s outage it lowered the simulated GO rate from 76.2% to 72.3%, and lost in each of 8 seeds. The cause is not
  known. It was reverted.
