# A wire format that later releases can extend

## Problem

No release could talk to the one before it, so each upgrade stopped the decisions whose groups spanned its front. Within one version, additions hid in fields
that an earlier build ignored: the time of an answer in a plan's deadline, a cancellation's time in a resolution, a path's delay in a summary's flags.
The planned additions are `max_skew` in a spec, a path number in keepalives, cell identifiers for relays that serve many towers, and a serial number of the fleet file.

## Options

| Option | Verdict |
|---|---|
| Negotiate a version in the handshake, and keep each encoder | A relay would have to translate specs, which the seals forbid, and every version's code would stay. Not built |
| Protocol Buffers | A frame that raises eight levels has 5 bytes, and an invitation is coded in bits. Not built |
| A presence bit or a length in each structure | A frame's flags byte is full, so each frame would grow by a byte of about 55. Not built |
| Tagged fields behind a value that was invalid: a pause flag without a clock, zero rounds, station zero, bytes after an opening | Chosen. No byte while a field is absent |

One type, `codec.Fields`, serves every extension point. It is a string that holds the canonical encoding, so a spec stays immutable, a relay forwards the bytes that the
seals cover, and no second encoding of the same fields exists.

## Which additions may be skipped

A field of a spec changes what a member agrees to, so a member that does not know it votes no. Silence would be as safe, but a saved NO releases the group at once and names
the station to upgrade. There is no flag for a field that may be ignored: a hint belongs in the opening, which is not sealed.

An entry of an unknown kind is dropped by the decoder, although its frame is acknowledged. The sender then regards the channel's slot as free, and the receiver does not. That
is the state after a withdrawn value, which the search of the level encoding covers.

## Cost

Simulated, `wire_bytes_per_decision` before and after, on the same seeds:

| Scenario | Seeds | Version 4 | Version 5 |
|---|---|---|---|
| 120 stations, no loss, 8 decisions a second, earliest execution | 1 to 4 | 43,412 | 43,412 |
| `small` with `fleet.centres=2` | 101 to 104 | 105,780 | 105,780 |

Each run has the same figure in both. Only a spec that recovery fetches is longer, by one byte.

## What failed

The first envelope left out the source and destination where the hop implies them, which saves 3 bytes on a direct path and 1 of 12 over three hops. In `small` that gave 107,029
bytes against 107,142 (6 seeds). Without loss it gave 44,559 against 44,097 (16 seeds, single runs from -2% to +7%), although nearly no control message is sent there: any change of the first
datagrams changes the first measurements, and so every plan. It also tipped three tests with fixed seeds. So the figures above were measured with the old envelope. The shorter one came later, with [the RPC layer](rpc-layer.md#cost), which changes those datagrams anyway and needed its spare flags.
