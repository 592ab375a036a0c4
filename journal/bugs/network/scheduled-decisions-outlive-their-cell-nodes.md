# Scheduled decisions failed after a wired relay's replacement

Found by an independent model's test of 5ae720cf. Decisions waited for `commit_at` while one wired relay was removed and another restarted. They ended in NO-GO with no loss.

**Cause.** A route names cell nodes, and a relay took part only if the route or the secondary relay of one of its entries named it. For a cell node that the fleet file had dropped there was no secondary relay,
so neither the initiator nor a draining relay had anybody to give the offer to.

**Fix.** Any cell node may join a route, with no assigned members. A draining cell node hands over to those that the current file gives the tower, and an initiator whose relay is gone tries both of them.

**Not built.** Rewriting the route after a reload. A report speaks for the sender's assignment, so two versions of a route could attribute claims to the wrong members.

**Test.** `TestScheduledDecisionsOutlastAChangeOfTheirCellNodes`.
