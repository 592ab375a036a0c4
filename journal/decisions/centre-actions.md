# Actions at a centre

## Problem

A centre had its own copy of every rule about repeats, retries and cancellations: surveys, denial rounds, witnesses of lone cancellations, and request times from the
socket. The two copies drifted. Of the known bugs, two were only at a centre (a retry right after exit code 3, a cancellation from a fast clock), and in a third the
centre answered a key as a repeat and then opened it for another group, because it released the key of every request that it had not opened itself.

## Options

| Option | Result |
|---|---|
| Forward cancel and read to one member, which runs the round | Rejected without building it: a centre often reaches members that cannot reach each other, and must cancel at the only one that answers |
| Drive the pure round from a goroutine of the centre | Planned first. It needs a second driver for resending, polling and timeouts |
| Let the centre node's own engine run the round, from a state that the centre derives from its reports | Chosen. The centre keeps the search for a spec, the choice of an initiator and its table of keys |

Opening stays a call to one member. The centre refuses a retry by itself only on evidence of a switch, since its reports lag and any other obstacle may have ended.

## Keys

A key is now bound when it is answered, also as a repeat. The first version compared a repeat only with the reported spec. That accepted a request with another
`ride_through`, and a key with an equal 47-bit digest, and then bound the key to the wrong request. So a repeat that is new to the centre goes to a member that holds the key,
which has the initiator compare it in full. A repeat whose digest the centre has stored needs no comparison.

## Database format 4

Rewriting every summary was rejected: 90 days hold about 100 million. A flag in the spec marks the new encoding, and the decoder derives the lineage of an older one. An old
retry lacks its first attempt's text and group, so a read follows `retry_of`. Only the index by action ID needs a pass, which reuses that of format 2: the last million
summaries at the start, and the rest in the background. Until then the centre's reply to a round about an old action is empty, which equals a centre without reports.

## Tests

The test functions about actions became scripts of one driver. Those that dated a request, or asserted the clock margins, went with that mechanism. A wrong guess:
cutting the initiator off when it saves a retry no longer hides the retry, since the round now precedes the record. The scripts cut it off before the round, and separately after it.

Under the race detector the package took 1,256 CPU seconds without the browser tests. The scripts alone did not lower that. The profile showed idle polling of the database,
in which Pebble's race build takes a stack trace for each iterator. Slowing that polling for the sake of tests was rejected. The race build now runs the first variant of
each script and a fifth of the seeds, which takes 577 s; the build without it runs all. Each figure is one run on 2 cores of a loaded machine.

## The page

`deleteEndedRequests` deleted a request whose decision ended while the dialog showed it, so the warning and its tick vanished, and one click switched again. Another tab could
do the same. Now nothing is deleted while a dialog is open, and the dialog's list of earlier requests only grows. The page reads the cancellations before a retry and always names
them, since the shorthand would otherwise override one that the operator has not seen.
