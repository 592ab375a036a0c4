# A server that started to close each connection lost a command

**Found by.** An independent model's test of 2a9f414, which caused it.

**Symptom.** A 20 ms server had kept its connection open. From 50 or 200 ms before `execute_at` it closed each one 5 ms after its first response. In 10 of 12 actions on two breakers one stayed open while the other member switched. At 74edac2 none did.

**Cause.** `isReusable` [outlasted the first closing](closing-before-commands-makes-each-reconnect.md), so a command reused the next connection before any read had tested it.

**Fix.** It outlasts a closing only if the set-up takes over 20 ms. With a faster one each command gets a new connection, as at 74edac2.

**Limit.** With a slower set-up the command is still lost: the first closing looks like a request limit, for which reuse is right. An action on one breaker can lose it with any set-up, as at 74edac2, since the first closing can cross the command itself.

**Test.** `TestCommandsReconnectAfterAClosingIfTheSetupIsFast`.
