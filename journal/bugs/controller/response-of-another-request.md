# A response was taken for that of another request

The rule of two silences below is replaced by the [spare barrier](#no-silence-closes-a-request).

**Found by.** An independent model's test of 4e98aa9.

**Symptoms.** After one late read behind a serial gateway, a close coil stayed set or a command was sent twice, with `completed`. A wrong, short or slow echo caused endless writes, and a veto for good.

**Causes.** The gateway gives a late response the ID of the latest request. grid-x/modbus 1.5.1 takes any other function code for an exception, with the byte count as its code (`client.send`). It reads one frame for each request,
so after a late one every response belongs to the request before. Two reads of one unit with the same function and length then swap their values, which no check of a single frame can show.
A wrong echo was a plain error, which the driver took for no response.

## Late responses

The driver now frames its six functions itself, and remembers each unit's unanswered requests. A frame goes to the oldest one that it fits. If it also fits the present request and a different one, it does not count:
the driver waits for a further frame, for twice the unit's longest recent response time and 50 ms, and then repeats the request. If it fits only identical requests it counts, except that a command's check right after an unanswered request waits for a later frame.

| Option | Verdict |
|---|---|
| Check the library's error for the exception bit | Fixes the two symptoms, and not the swapped reads |
| Resynchronize with a read of another function | It needs an address outside the file, and some registers clear when read |
| Always repeat while a request may be open | Never ends under steady polling, since each repeat may be the open one |
| After one quiet wait, forget all but the last open request | Built first. The seeded test refuted it at once, with a unit that takes 550 ms for every request: a frame that is prompt by chance hid the backlog |
| **Forget them after two prompt frames in a row, each followed by silence** | Chosen. No wrong value in 800 seeded runs of 60 requests |

A server that closes after each response ends the wait by closing. The first version took that for a failure, and so never recovered.

### The wait cost commands

At first every ambiguous frame was followed by the wait, which an urgent request could preempt. On a saturated gateway the waits of background reads were always preempted, so their doubt never ended.
The check in the window then waited, was preempted as silent, and followed all others. The trigger was a gateway that slowed to 60 ms after the controller's start, under 60 orders 0.3 s apart. Real processes on a loaded host:

| Driver | Runs with a partial switch | Completed orders |
|---|---|---|
| 4e98aa9 | 0 of 4 | 36 to 37 |
| Every ambiguous frame waits | 2 of 4 | 28 to 30 |
| Background reads do not wait, and idle time counts as silence | 5 of 6 | 30 to 34 |
| A check waits only right after an unanswered request, and is not preempted then | 0 of 3 | 35 to 36 |
| **Also, no unit is overdue within twice the time of the connection's last reads** | 0 of 6 | 38 to 39 |

The third row was a wrong guess, that the waits only added load. The log showed whole checks starving behind later orders.

**Cost.** A check right after a timeout or a preemption of its unit holds a 60 ms gateway 170 ms longer, also one that honours IDs. A device with two reads of one shape repeats some of them until two silences have passed.

**Not covered.** A response over 5 s after the unit's last request, one to a request of an earlier process, and a unit that answers out of order.

### Exception 0B, and barriers

An independent model's test found three faults in the design above.

| Fault | Shown by |
|---|---|
| Exception 0B closed its request, although it says that the unit has not answered yet. The late response then counted for the next read | Real processes: a breaker closed onto a closed earthing switch of the same unit in 5 of 6 decisions, and in none after the fix |
| Two silences are no proof. A unit whose times are uneven after one late response defeats them | Simulated: a wrong value in 40 of 2,000 runs. A constant slowdown gave none, and 18 attempts on real processes gave none |
| The two waits cost four response times and 100 ms, also on a server that honours IDs | Real processes: one lost response cost a 250 ms device its command, which 4e98aa9 sent |

Exception 0B now leaves its request open, and 06 and 0A close only their own. A read that could be mistaken follows a barrier: a read of another function or length that the unit has answered before.
The rehearsal supplies one for most units, by reading the commands' points, so the objection to "a read of another function" in the table no longer holds. A barrier costs one response time.

| Option for a unit with one shape of read | Verdict |
|---|---|
| Function 8, or a quantity of 0, as the barrier | Not tried. Both need a test of each device, and a fallback for those that do not answer |
| Longer or more silences | Not tried. They cost more commands, and are still no proof |
| **The silences as before** | Kept at first, as a known issue |

**Tests.** `TestBarrierSeparatesAReadFromTheLateResponseToAnother`, `TestUnevenResponseTimesSwapNoValues`.

### No silence closes a request

The silences are gone. Only a response that follows it in order, or 5 s with no request to its unit, closes a request. With no barrier, a read is repeated until all open requests are identical, which is right but slow:
each lost request adds a repeat to every later read. So a unit with several reads of one shape gets a spare barrier, which the rehearsal tries. The status reads are barriers from the start, or a unit that was dead at the start would have none.

| Spare barrier | Verdict |
|---|---|
| A quantity of 0 | Rejected. It reads no point, but libmodbus sleeps for its response timeout before exception 03, and a gateway that validates requests could answer it out of order |
| Function 8 | Rejected. A gateway may answer it itself too |
| One more register | Rejected. Some clear when read, and its exception has the function of the open reads |
| A bit at address 65535 | Rejected. It seldom exists, but address plus quantity overflows 16 bits in careless firmware |
| **A bit at address 0, by another function** | Chosen. It is an ordinary request, and exceptions 01 to 04 serve as well as a value |
| The same, tried only after a timeout | Rejected. A unit that ignores it would cost a second timeout inside a window, and could not be told from a dead one |

Only the chosen one was built. In `TestUnevenResponseTimesSwapNoValues`, a unit with no barrier had a wrong value in 144 of 2,000 simulated runs before, and in none after.
On real processes, twelve devices shared one unit's holding registers behind a serial gateway, with faults in 3% of the requests, in three runs of 150 s on a loaded host.
With the silences, 3, 0 and 1 of 32, 24 and 27 GOs for sound devices lost their command. With the spare barrier, which the unit refused with exception 01, none of 39, 25 and 32 did. Neither version sent a forbidden command.

The review found a second way to the same swap. A gateway's exception 06 for a barrier of the same function, or its late 0B for an earlier request, closed the oldest open request with that function.
Now only a value or exceptions 01 to 04 close an earlier request, since gateways also have codes of their own, such as 4B for a truncated frame.

**Cost.** A unit that ignores the spare barrier costs two timeouts at the start, and no longer recovers under steady polling. `TestResponseCountsOnlyForItsOwnRequest` demanded that recovery, which was the fault.
It now demands it of a unit with a barrier, and of any other after 5 s.

**Framing.** The header, the coil's value, the order of bits, the limit of 125 registers, and the checks of a response's length, byte count and exception agree with libmodbus at a9b025d. The driver differs on purpose in accepting a wrong echo.

**Tests.** `TestUnitWithOneShapeOfReadRecoversFromALostRequest`, `TestExceptionOfAGatewayClosesNoEarlierRequest`, `TestRefusalOfAnEarlierWriteDoesNotCountForACommand`.

## Echoes

Any frame with a write's unit and function answers it. The read-back of the position judges a command. A reset with an inexact echo, or a refusal, is judged by a read of the output.
After a reset with no response, the next attempt first reads the status, then writes with a timeout of 2 s, then reads the output. A read alone would not do: some outputs always read 0, and the writes may never have arrived.
A write gets 1.5 times `request_timeout`, or 1.5 times the longest measured reset.

| Real processes, three operations in a row | Results | Writes of each |
|---|---|---|
| The echo has another address | Completed three times | 2, 2, 2 |
| It takes 0.9 s | Unconfirmed, then completed twice | 7, 2, 2 |
| It takes 1.5 s | The same | 6, 2, 2 |
| There is none | Unconfirmed three times | 6, 6, 6 |

The breaker switched and its coil was reset each time. `unconfirmed` is true there: no reading inside the window showed that the command was on time.

**Tests.** `TestResponseCountsOnlyForItsOwnRequest`, `TestDeviceWithAFaultyEchoCanBeOperatedAgain`, `TestWrongEchoDoesNotEndAPulseThatIsStillSet`.
