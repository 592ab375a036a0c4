# Sessions

## Problem

Stations exchange 65-byte frames over links that lose 20% or more. They restart, get old disks and wrong clocks, and
may be 32-bit ARM routers. The link layer refers to frames by counter and to decisions by short handles, so it must
know exactly when a peer lost its state, and must never see a datagram from before that moment again.

All timings are Go benchmarks on one core of a shared Intel Xeon, three runs each. No ARM machine was measured;
`GOARCH=386` and `-tags purego` stand in for a processor without cryptographic assembly.

## Cipher

Seal and open of 16 bytes, in ns:

| Build | AES-256-GCM | ChaCha20-Poly1305 |
|---|---|---|
| amd64 | 197 to 230 | 443 to 461 |
| amd64, purego | 2,091 to 2,344 | 1,234 to 1,612 |
| 386 | 4,001 to 4,347 | 3,628 to 4,120 |

I expected ChaCha20-Poly1305 to win clearly on 32 bits; at this size it is nearly a tie. At a relay's 1,500 datagrams
a second in each direction, either costs under 1% of a core in every build. ChaCha20-Poly1305 was chosen because it is
no slower on the weak builds and is constant-time without AES instructions, which table-based AES is not. Through the
manager, a seal and an open take 549 to 606 ns with no allocation.

## Handshake

KK rather than IK: every station has all public keys, so a 3-byte ID replaces a 48-byte encrypted key. Identity hiding
has no value where addresses name the stations.

The library's X25519 adapter derives the public key again in each operation. Keeping the parsed keys and caching the
static-static secret cuts 10 scalar multiplications per side to 4. Both sides together: 1.20 to 1.37 ms with the
library's adapter, 0.59 to 0.67 ms with ours, MACs included. A test runs ours against the unmodified library.

## Ordering incarnations without a clock

| Option | Verdict (by reasoning, not built) |
|---|---|
| Timestamp in the initiation, as in WireGuard | Refuses a router that reboots with an earlier clock |
| Boot counter on disk | Goes backwards with a restored disk |
| Random incarnation and a list of retired ones | Unbounded, and misses an old incarnation that was never established |
| Random incarnation, ordered by causality | Chosen |

Incarnations of one station never overlap. One that completes a handshake created after another was heard is therefore
the later one. Any other handshake with a different incarnation is dropped. Dropping only the previous incarnation's
sessions is not enough, as these mutations of the two-party model show (100 seeds of 500 steps):

| Mutation | Failing seeds |
|---|---|
| Keep older pending sessions of other incarnations | 23 |
| Accept any authentic response to the outstanding initiation | 3 |

The price: when the order is unknown, the live peer's handshake may be the one dropped. The caller initiates again
when a peer is silent, which it must do anyway to find a peer that restarted.

A wrong guess: the first version always switched to the session of a response that had just arrived. It passed 100
seeds; 2,000 seeds found runs that lost one direction. A long-delayed response had replaced a newer, working session
with one that the responder had evicted. Now the session created last always seals, and 6,000 seeds pass.

## Floods and replays

A rate limit on all initiations would delay a relay's 2,000 real peers and let garbage starve them. Instead each
handshake message has an 8-byte MAC under a key from the cached static-static secret. Garbage then costs one HMAC, plus
one key agreement the first time it names a station. Only those failed first contacts are limited, to 100 a second.
While that limit is exhausted, real first contacts wait too; it ends when the named stations' keys are all cached.

Recorded initiations have valid MACs and, without a clock, look new. With oldest-first eviction, enough of them would
evict every real handshake. So a peer has 3 pending sessions that replays cannot evict for 30 s, and when these are
taken the responder sends a single-use cookie that only a live peer can return. Always challenging would be simpler,
but adds a lossy round trip to every handshake.

## Receiver index

Two bytes do not cover a relay with 20,000 peers and several sessions each. Indexes are assigned in sequence and may
repeat; the receiver tries each session under an index. That needs the ciphertext intact after a failed attempt, so
`Open` decrypts into its own buffer.

## Two live holders of one key

A spare started from a disk image looked like a restart: peers followed its address, it voted and executed, and the idle
original was never heard again. The ordering above assumes that incarnations never overlap, so an overlap is the thing
to prove.

| Option | Verdict |
|---|---|
| Accept only the fleet address | Breaks NAT, and misses a clone at the same address (not built) |
| Alarm when an earlier incarnation completes a handshake again | Sound, but an idle original never tries (kept as one source of proof) |
| A disk identity in the hello | A block-level image copies it (not built) |
| Probe the previous and the fleet address after a new incarnation | Chosen. Two answers, each to a challenge drawn after the other holder was heard, prove the overlap with no clock |
| Keep the replaced session's keys, and count a new datagram 2 s later as a sign of life | Chosen too: it is the only evidence of a holder that can send but has lost its address |

The second rule trades a possible false alarm for that case. The two-party model, whose network delays datagrams by up to
minutes, hit it in 1 of 100 seeds; the cost is 12 s without a session, which equals a cut link. With restarts, address
changes and 20% loss but no such delay, 20 seeds of 30 changes raised no alarm.

A wrong guess: dropping the payloads of a cloned peer is enough. When the original comes back after the clone, the observer
has reset its handles twice and the original never, so an old handle could name another decision. A conflict therefore
renews the observer's own incarnation, and both ends start afresh.

## A 4-byte header

Wire version 1 had a type byte, 2 bytes of index and 2 of counter. Version 2 marks a transport datagram with one bit and keeps 15 for the
index, which saves 1 of a typical frame's 56 bytes. Indexes could already repeat, and the handshake authenticates the version. With the
top bit set, a version 1 station reads an unknown version.
