# An action ran with part of its group, or on another device

**Found by.** An independent model's test of 4e98aa9.

**Symptoms.** A transfer proposed without its opening station closed all three breakers. A test was GO although a member lacked the action. An omitted `unit` closed another breaker.
A gateway that reports a dead device as zeros gave `switched` with no command. Each showed `completed` or GO.

**Cause.** The file did not say which group an action needs, and its defaults and validation looked at one device at a time.

## The group

`members` is required, and a controller vetoes any other group, also in each recheck after a restart with an edited file. A refused proposal reserves nothing, so it cannot cancel a sound one that crosses it.

A controller that lacks a tested action cannot know whether another member has it.

| Option | Verdict |
|---|---|
| A yes carries a bit for "has the action" | Exact, and keeps every text usable as a test of the links. It changes the wire, the store and the API, and a mistyped text would still pass |
| A controller that lacks it waits, and vetoes if another yes arrives first | Depends on loss and on `--vote yes` |
| **Veto every unknown text, and reserve `commissioning`,** the text of the manual's test of the links | Chosen. Scripts with another text must change |

## The device

| Rule | Why not another |
|---|---|
| `unit` is required where an address has several devices | Requiring it always would break every file with one directly connected device |
| One server has one spelling, compared after resolving names | Merging aliases would make the file's meaning depend on a name server |
| Two devices of a unit share no command, and no bit that tells positions apart | Comparing whole statuses misses a copy in which one address was edited. A shared health bit stays legal |
| Unit 0 is refused beside other units | It is a broadcast on a serial line, and legal on a direct connection |
| A status of zeros counts only while a nonzero `ready` point holds, and a file with neither is refused | Refusing every such status would exclude devices with one contact. Counting any nonzero bit of the register would accept a gateway's fault flag |

A reading that fails the last rule, or whose masked registers are all `0xFFFF`, is an error and not an unknown position. So a read-back reports nothing, in place of a final `failed`.

**Not covered.** A gateway that freezes the last values, or forces a lone contact and `ready` to 1. Modbus has no quality flag.

**Tests.** `TestActionRunsOnlyWithItsWholeGroup`, `TestMembersThatChangeAfterTheVoteCancel`, `TestErrorsNameTheCause`, `TestDevicesOfOneUnitNeedTheirOwnCommandsAndContacts`, `TestSubstitutedValuesOfADeadDeviceAreNoPosition`.
