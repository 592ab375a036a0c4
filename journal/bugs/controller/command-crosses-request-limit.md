# Commands were written to a connection that had reached the server's limit

**Found by.** An independent model's test of 74edac2. A regression of 5db62d2.

**Symptom.** A server closed each connection 5 ms after its second or third response. With no fault, only 5 commands arrived for 12 GO.

**Cause.** Each answered reuse marked the server as keeping its connections open, so the controller never learned otherwise. A command then took the closing socket, and one with no response is not repeated.

**Fix.** The controller records after how many responses the server has closed a connection. At such a count a command, or a request that has already lost a connection, gets a new one. A read that is answered there removes the record. After two requests have crossed a closing within 2 s, the second at such a count, no urgent request reuses a connection for 2 s. On real processes all 12 commands arrived in six runs, with limits of 2 and 3 and closings up to 30 ms late.

**Attempts and alternatives.** With the rule for commands alone, a read could cross three closings in a row, which cancelled 2 of 48 orders.

**What no fix can cover.** The first closing at a new count. Until it comes, the server looks like one that keeps connections open.

**Cost.** One more connection in a window, if a command falls on the count of an earlier closing. After two such crossings, each urgent request pays the set-up time for 2 s, which the plan lacks. That [now takes crossings at different counts](request-limit-with-slow-setup-costs-commands.md).

**Test.** `TestCommandAvoidsAConnectionAtTheServersRequestLimit`, `TestClosingForbidsReuseOnlyUntilItIsRefuted`.
