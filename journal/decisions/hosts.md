# Names, addresses and the service unit

## Station names

Public substation lists have names such as `QUARRY 132/33KV S/S`. The first rule, ASCII letters, digits and `._-`, was chosen so
that a name needed no quoting anywhere. It made such lists fail, one error for each run.

| Option | Why not |
|---|---|
| Derive an ASCII identifier and keep the name as a label | Two names for everything. Transliteration collides, and fails for other scripts |
| PRECIS nickname profile (NFKC) | Rewrites what operators typed: `№` becomes `No` |
| **Any printable text, in NFC with single spaces (chosen)** | |

The cost is quoting where names are joined, which `fleet.JoinNames` does as CSV. Unquoted YAML also changes names: `007`
was read as `7` and `Plant #2` as `Plant`. That cannot start the wrong station, because the key must match too.

Reporting all errors at once first raises the question of follow-up errors: an unparsable address is also "not unicast", and
a duplicate of every other unparsable one. The collector keeps the first error of each cell, which removes them without
any ordering between the checks.

## Source address

A socket on the wildcard address sends from the outgoing interface's first address. In the regression test that was
127.0.0.1 for a station whose fleet address is 127.143.142.2.

| Option | Why not |
|---|---|
| Bind the fleet address if the host has it at start | A modem may get its address after the start, and a reload may change it. An IPv4 socket cannot reach IPv6 peers |
| Poll the host's addresses | Needs netlink, which the unit forbids, and is stale between polls |
| **IP_PKTINFO on each datagram, with a retry without it (chosen)** | |

Behind NAT the host never has the address, so each batch costs two more system calls. A missing source and an unreachable
destination give the same errno, so only a successful retry drops the source for the rest of the batch.

## Log reader

The log queue already covered a stalled reader while the station ran. Two cases remained. Go raises SIGPIPE for a write to
descriptor 2 even if the parent ignored it. And the last error message went to standard error directly, so a failed station
with a stalled reader would never exit, and systemd would never restart it.

## Waiting for the clock

`After=time-sync.target` waits for nothing unless the time daemon's own wait service is enabled. Naming those services in
`Wants=` depends on the daemon, and `systemd-time-wait-sync` has no timeout: a station would stay down with its time server,
just when the grid is being restored. `gonogo node wait-for-clock` reads the kernel's error bound, which every NTP daemon
sets. Its limit counts from boot, so a crash on a host that never synchronizes costs no second wait.

## Data directory

`ProtectSystem=strict` made every directory but `/var/lib/gonogo` read-only.

| Option | Why not |
|---|---|
| Document a drop-in with `ReadWritePaths=` | The default still fails for ever |
| Create and chown the directory as root before the start | Would create it below an unmounted mount point, and a chown marks a store as restored |
| **Drop the path sandboxing, and check permissions as the station's user (chosen)** | |

The station has no capabilities and its own user, so what it gains is write access to world-writable directories. The key file
must have mode 0600, so its owner is the station's user, and `node check` needs no option to find it.
