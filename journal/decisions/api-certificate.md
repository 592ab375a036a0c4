# The API certificate and local commands

## Problem

A node with an expired certificate stayed ready and logged nothing, although no controller could reconnect. Local commands used the
certificate file as their root and verified the listen address, so they failed with a DNS-only certificate, after expiry, and between
a renewal and the reload. A waiting command took four attempts of 75 s to give up on a frozen station.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Expiry | Run, and report not ready with the reason | Refusing to start: the node must still relay and answer its groups |
| Trust in local commands | Pin the node's certificate, read at each handshake | Taking the server name from the certificate: `status` and `drain` still fail after expiry |
| Between renewal and reload | The node keeps a copy of the served certificate in its data directory | Reloading at each handshake: a stalled disk blocks a controller, and commands still fail while the new pair is incomplete or refused |
| A frozen station | A health check every 5 s beside a long call, and no retry after a timeout | Shorter waits: they do not cover exports, and change how long a call waits for a proposal |

On real processes, `propose` and `get` gave up 19 s after the station was stopped, and `drain`, `export` and `status` after 15 s.
