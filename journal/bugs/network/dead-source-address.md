# A station keeps sending from the address of a dead uplink

**Problem.** The daemon forced the fleet address as the source whenever the host had it. An interface without a carrier keeps its address, and the
backup uplink's router dropped that source. The station was ready, and every decision was NO-GO. Shown with three real stations in network namespaces.

| Option | Why not |
|---|---|
| Let the kernel choose | Brings back the reason for forcing it: a firewall that admits only the fleet address ([hosts](../../decisions/hosts.md#source-address)) |
| Force it only while its interface has a carrier | A modem keeps its carrier without service. Needs netlink, which the unit forbids |
| Force it only if the route leaves through its interface | Wrong for an address on a loopback or LAN interface, which is routed |
| Reply from the address at which the peer's last datagram arrived | Arrivals say nothing of the way out. With a moved default route and a live primary link, it never recovers |
| **Each link selects by acknowledgements (chosen)** | |

A suspected link alternates between the two sources, and keeps the one that is acknowledged. While it uses the routed one it tries the fleet address with one frame, after 0 s, 1 s, 2 s and so on up
to a minute. New links start with the source that another last found to work. No datagram is added and no random number drawn, so a host with one address behaves as before.

The first limit between trials was 5 minutes. At 10% loss, one lost trial then kept a link on the routed source for minutes after the primary had returned.

**Cost.** Where a firewall admits only the fleet address, half of a suspected link's probes are wasted. During a failover each link loses one frame a minute.
