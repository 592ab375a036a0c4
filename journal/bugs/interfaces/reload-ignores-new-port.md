# A reload accepted a new own port and kept the old socket

Found twice, by independent models' tests. After all ports had changed, every station was ready and every decision NO-GO.

**Cause.** The socket was bound only at the start.

**Fix.** The reload binds the new address, applies the fleet, and then moves the sender and the receiver to the new socket. If the address cannot be
bound, it refuses the file. Refusing every such change was the alternative, but `systemctl reload` would still have reported success.

**Cost.** Datagrams queued at the old socket are lost, and `udp_kernel_drops_total` starts again from 0. `node check` binds nothing, so it does not
notice that the new port is taken: the log and `last_reload_successful` do.

**Test.** `TestReloadMovesEveryStationToItsNewPort`.
