# Datagrams for absent peers could fill the send buffer

A lead from an independent model's reading of f96d07f.

**How it showed.** A real relay with 44 absent members on its own subnet held up to 288 kB in its send buffer. The usual `net.core.wmem_max` grants 426 kB, so
about 65 such peers would fill it. In a test with a full buffer, the kernel refused a datagram for a peer that was there.

**Cause.** A datagram stays charged to its socket until address resolution fails, 3 s later.

**Fix.** Datagrams for silent peers are dropped while the buffer is half full, and count in `udp_send_errors_total`.

**Cost.** One system call for each such datagram. While half is taken, a returning peer may be noticed a few probes later, unless it sends first.

**Test.** `TestDatagramsThatAwaitAddressResolutionLeaveRoomForOthers`. It needs the right to create a network namespace.
