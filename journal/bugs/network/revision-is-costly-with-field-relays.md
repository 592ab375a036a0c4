# A revision cost 3.6 kB a station in a fleet with only field relays

- **Found by:** `TestRevocationUnderLoad` with 800 stations on 20 towers, after [comparisons along every link](revision-stops-at-failed-relays.md) were added. The budget is 2,000 bytes.
- **Cause:** Of 2,215 comparisons, 1,388 were between relays that asked each other in the same scan. Most others were members that asked the relay from which they had just got the revision. Secondary relays made 703 announcements to members that had it.
  With no comparison at all the mean was still 2,089 bytes, and with no secondary announcement 2,873.
- **Fix:** A node does not ask the source of its revision. In the first scan after a revision a station asks only stations with a higher ID. A secondary relay leaves out a field relay's members once that relay and a centre have both named the revision, since the centre hears those members directly.
- **Failed attempts:** Letting every node defer to lower IDs delayed the centre's first scan, and a station that was cut off from its relay missed the revision. Taking "has compared" for "has the revision" would have skipped the members of a relay that refuses it.
- **Cost:** A station whose only informed neighbour has a higher ID gets the revision 2 s later. A member waits for its poll, up to 10 minutes, if its field relay lies and no centre hears it.
- **Result:** Simulated, seed 1: the mean went from 3,756 to 1,835 bytes, and the median from 1,657 to 798. The comparisons fell to 983.
  Seeds 2 and 3 gave means of 1,810 and 3,209, and medians of 846 and 769. 5ae720cf has 935 and 1,539 (medians 671 and 591), without its secondary announcements.
- **Still above the budget:** seed 3. The test samples only the about 90 stations that are in no decision, and 11 of them had 2 kB or more, up to 41 kB. A field relay still compares with each relay that it hears, which is what spreads a revision along every link.
- **Tests:** `TestRevisionCostsLittleWithOnlyFieldRelays` (2,279 bytes before, 1,425 after), `TestSecondaryRelayAnnouncesForAFieldRelayThatLacksTheRevision`.
