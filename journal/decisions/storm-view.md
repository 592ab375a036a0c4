# A storm on the centre's page

**Problem.** In a trial as an operator, one dark tower gave 72 alarms and none named the tower. An acknowledged incident left the list although its interlocks were still held.

## The silent tower

A station is silent 30 s after its last report, so "all of its stations are silent" comes up to 30 s after the outage, and the page's polling makes that more.

| Option | Verdict |
|---|---|
| Ping a tower that seems quiet | Adds traffic in a storm, and a second notion of silence |
| A share of its stations is silent | No sooner, unless the share is small, and then a dead relay raises it |
| **None of its stations has reported for 20 s** | Chosen. Each heartbeat still has 5 s for its repeats, and at least three stations must lose them all. A tower of two keeps 30 s, and one of one has no alarm |

On real processes (24 stations, three towers, 20% loss) three outages of a tower raised it after 13.2, 14.8 and 20.0 s.

Stations with a backup link elsewhere are left out, since they go on reporting. The `silent` alarms stay in the API and the metrics, with the tower's name, so existing programs still see them.
The history stores the tower's alarm under its first station, which needs no new format.

Only `silent`, `unconfirmed` and `uncertain` go under a tower, and never those of a decision that also has a known failure. The tower's entry counts those decisions, so none is hidden.

## Acknowledged incidents

An index in the database would have changed its format. The centre keeps their IDs in memory, and finds them after a start by reading the alarm history once in the background.
They are a separate list in the API, so that `counts` and the alerts still end with an acknowledgement. An acknowledgement stays local, and the other centre lists the alarm as open.

## The map

At 20,000 stations the dots merged into one area, with 500 outlines and names over it. One dot for each 11 pixels keeps the shape of the fleet, and the worst station of a square decides its colour.
The first version drew a silent tower's name under its own red dots. Those names are now placed like the stations', and first.

The page fetches every station each 1.5 s. With a real centre and 20,000 stations that had never reported, that was 3.6 MB, and is 0.53 MB with gzip. The centre then took 0.25 to 0.55 cores of a busy machine, with or without the page,
mostly to compare 20,500 open alarms twice a second. The page's longest task took 0.29 s.

**Tests.** `TestOneAlarmNamesADarkTowerWithin30Seconds`, `TestAcknowledgedIncidentStaysListedAtBothCentresUntilItIsResolved`, `TestPageRanksAndGroupsAStormOf20000Stations`.
