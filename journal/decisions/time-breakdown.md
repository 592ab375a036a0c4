# Where the time goes at 20,000 stations

## The question that needs many machines

Where does a decision's wait go in the regional storm on real processes, and is it the protocol, the links or the hosts that make the last members last?

One machine of 32 cores and 128 GiB cannot answer that. A station that holds the fleet file of 20,000 has 28 MB of proportional memory
(201 of them measured, one host's share of 100), so the fleet needs 560 GB. The smallest cluster with room for that and for the page cache
is 32 machines of 8 cores and 32 GiB.
