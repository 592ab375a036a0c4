# The bytes of offers and invitations

All figures are simulated. Unless they say otherwise they are of the overload scenario scaled to 400 stations and 40 s, seed 1, with rates
scaled back to 2,000 stations. IDs are denser in the small fleet, so its invitations are about 10 bytes shorter.

## Problem

In overload a relay's uplink binds, and the fleet delivered 1,250 GO a second. Every frame was split into its parts at the sender, over
the second half of the surge:

| kB/s of a relay's uplink | Before: 1,253 GO/s | After: 1,900 GO/s, 2,000 stations |
|---|---|---|
| IP, UDP and session headers | 27.2 | 32.5 |
| Flags and acknowledgements | 2.3 | 2.8 |
| Invitations, first copy | 20.6 | 27.3 |
| Invitations, further copies | 21.6 | 8.3 |
| Openings to other relays, first copy | 6.4 | 8.3 |
| The same, further copies | 7.0 | 2.6 |
| Fragment headers | 2.6 | 2.2 |
| Parities | 17.8 | 20.3 |
| Entries and the rest | 8.7 | 10.5 |
| Total | 114.2 | 114.8 |

Half of the messages' bytes were copies. A decision whose levels start at once counted as urgent, so each of its messages went twice.

## Changes

| Change | Gain |
|---|---|
| A message is sent once while first copies exceed 8% of the link (9fd9299) | 21 kB/s less. Alone it admits no more (1,270 GO/s), since admission had never counted the copies |
| Openings are bit strings, and a seal has 6 bytes (dfb6d84) | An invitation has 61 bytes in place of 82; among 2,000 stations 72 in place of 87 |
| A relay frees a member's slot at level K+1 (c4bb586) | Parities to members had 31 bytes a frame against 22 the other way; now both have the same |
| All three, with admission using the encoding's own sizes | 1,723 GO/s, 100% of admitted |
| The same with a ledger that counts directions separately, and a root for long routes | 2,022 GO/s, 100% of admitted |

On 2,000 stations, the share of a relay that levels keep decides between rate and reliability. The runs have different seeds:

| Share | GO a second | Of admitted | Run |
|---|---|---|---|
| 0.34 | 1,987 | 97.0% | 10 s before the surge and 20 s after it |
| 0.40 | 1,896 | 98.1% | Whole scenario, with [backup hubs](backup-hub.md) in the surge |
| 0.42 (kept) | 1,926 | 99.99% | Whole scenario |

Sending every message once, at any load, lowered the storm at 14.5 s from 97.5% to 96.2%. Hence the threshold.

## The seal

The 48-bit MAC became 32 bits. The threshold is masked in 16 bits, of which 50 rounds use fewer than 6, and a member rejects one that is
out of range. A wrong key therefore passes with probability 2^-42 for 50 rounds. Five bytes would give 2^-27 for 10,000 rounds, and save 1.4%.

## Options that lost or were not built

| Option | Result |
|---|---|
| AES-CCM with an 8-byte tag (d8f9c8c) | 11% fewer bytes in `wired` and `fades`. A level is 2% shorter in the storm (98.9% against 98.1% at 14.5 s) and 1% in fades. It needs table-based AES on stations without AES instructions, allocates for each datagram, and needs a limit on forgeries. No required figure depends on it |
| Members as ranks by distance from the initiator | Not built. It would save 18 of 72 bytes, about a tenth of the uplink, but only between stations with identical fleet files, so it needs negotiation and a fallback during a rollout. It is the largest item left |
| An opening coded against an earlier one on its link | Not built. It saves about 12 bytes of time and action, and needs acknowledged state at both ends |
| Two bits a slot, so that reports between relays need no entry while the last is unacknowledged | Not built. Those entries are 7% of a calm day's bytes, but parities are 18% in overload |

## Wrong guesses

- **A shorter tag is what the storm needs.** It gave 12% more frames, and frames are a small part of a level: the hops take 217 of its 278 ms.
- **Spec, pace and route are the large fields.** Together they lost 5 bytes. The member list is over a third of an invitation, and a code
  that knows nothing of the fleet cannot take it below 7.7 bits a member.
