# Recovery and reconciliation

Problem: after the deadline, members must compare outcomes, restore lost ones and deliver alarms, over the
same links as live decisions and often just after an outage. All figures are simulated, from the harness in
`internal/station/recovery` (one-way delay 40 to 130 ms, no handshakes, no link rate limits).

## One symmetric exchange

A request and an answer are the same item: the sender's saved report, and its saved copy of the receiver's
report (the echo). The echo is the acknowledgement of a `missed` alarm, the backup that restores a lost disk,
and the evidence of a rollback. No answer waits for a sync, so there is no queue of owed answers. The cost
is one more round trip per alarm.

Considered and not built:

- Separate query, alarm and acknowledgement messages: three retry paths for the same state.
- Answering "no record" as a report of no GO. It holds only if the station can never join later, which a wall
  clock that steps back breaks. The station instead fetches the spec and saves `no_go` first.
- Sending the level of an open record on a lost disk as evidence. It is only a lower bound.

## Whom to ask first

One station restarts with 70 open records in groups of 22, at 20% loss; three seeds.

| First round | Bytes that it sent | Mean time from deadline to `abstained` |
|---|---|---|
| All members | 32,982, 33,120, 33,321 | 608, 592, 612 ms |
| 3 random members, then all (chosen) | 24,015, 24,363, 17,301 | 649, 652, 624 ms |

The guess was a sevenfold saving. It is 27 to 48%, because with all members asked, one datagram already carries several
decisions and requests are cancelled at the first proof. 400 ms of each time is `max_clock_error`.

## The return from an outage

One station is dark for 30 s with 300 uncertain decisions among 40 peers, at 20% loss
(`TestBacklogIsProbedThenPaced`, one seed).

| Pacing | Sent while dark | Peak second after the return | Time to resolve all |
|---|---|---|---|
| Requests only | 1.4 kB/s | 17.9 kB/s | 18 s |
| Requests and answers (chosen) | 1.5 kB/s | 10.8 kB/s | 16 s |

The wrong guess was that paced requests imply paced answers. Forty peers each stay within their own budget and
all ask the same station. Dropping answers cost no time, since a request carries its sender's report anyway.

## Catch-up

Every first boot is a lost disk, and each new peer costs a handshake. Catch-up therefore starts with 2 neighbours and widens to 8
only when a page lists a decision. With 200 stations booting at 20% loss it used 209 station pairs and 6.2 messages
per station. Readiness does not wait for completeness, because safety does not depend on it: the join time prevents a second
vote and the saved time of the loss prevents a guess.

## Found by the tests

- The 200-seed fault test found lookups that stayed in memory for 24 h after their only source lost its own disk.
  An exhausted lookup now expires after a minute.
- An abstention by timeout at a level below K-1 was finished at once, which would hide a rollback for good.
  This came from review: the station now keeps asking until one member answers.
- Of 11 deliberate breakages (answering before the deadline, sending unsaved state, trusting a lost disk's level and
  others), the tests caught 10. Dropping the `split` broadcast survived, because uncertain members ask on their own.
  It matters only for a member that lost the decision, which now has a test.
- That test then failed on the real code. A member that returned after 20 minutes needed a second request to acknowledge,
  which waited for the backoff that had grown during its outage. A member's first answer now resets it. With this change the
  outage above peaks at 9.1 kB/s and resolves in 14 s.

## Found in `gonogo sim crashes`

- Seeds 4 and 39 of 40 broke promise 4. A station with a lost disk and a stalled sync answered `unsaved` for an outcome that it had
  reported before the loss. It now stays `recovering`.
- From reading the engine: an executed decision stays live for its 2 s window, so members with GO answered "later"
  for longer than a restarted member waits before it abstains. They now report as soon as they have executed.

After both fixes, seeds 4, 39 and 41 to 200 had no violation (41 to 200: 153,794 decisions, 1,379 splits against a budget of 7,594).
In the histories of seeds 4, 7 and 39, all 21 splits that the final answers show were announced at every member. Of 128 all-GO decisions with a
member that did not execute, 113 alarmed every member. In the other 15 that member was down at the deadline and lost its disk, and reports its execution as `unknown`.

## A result while the outcome is unknown

A controller that had switched got 409 if its station had lost its disk and could not yet prove GO. Controllers take that as final.

| Option | Verdict |
|---|---|
| Take `switched` as proof of GO | An operator can report by hand, so this would guess an outcome. Not built |
| Answer 503 until the outcome is known | It may stay unknown for ever, and a controller that repeats its report would never go on. Used only while there is no record to hold the result |
| Save the result, and add the station to the group's sets once GO is proven | Chosen. Other members infer GO from those sets, so the result stays out of every message to them until then |
