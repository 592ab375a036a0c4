# A filtered list retired station IDs, and an older fleet file restored a removed station

**Problem.** `fleet build` from a list filtered to 40 of 2,000 rows overwrote the only record of the other IDs. Building from the full list again
numbered those stations afresh, so each refused its own data directory. Separately, a node accepted any valid file, so copying the previous one made
it trust a removed key again.

**Removal is reversible.** The file keeps the ID and a key fingerprint of each removed station, and a returning key gets its ID back. A seeded
test builds 200 random pairs of lists and checks that the earlier list, or the backup, gives the earlier stations exactly.

| Option | Why not |
|---|---|
| Ask before every removal | Scripts that delete one row, as the manual said, would stop. Once nothing is lost, only a removal that looks like a filter needs a question |
| A prompt on a terminal | A second path beside the flag. `--confirm-removals COUNT` also cannot be left in a script as a blanket yes |
| Find returning keys in the backups | Each addition would read every backup, and a fleet file that is moved alone would lose them |
| Rows for removed stations | Programs that read the rows would take them for stations. On line 1 they change nothing for such programs |
| Remember replaced keys too | 33 bytes for each station at each rotation of keys. One build is undone exactly without them, by name |

**Order.** Format 3 has a serial number, and a node keeps a copy of the fleet that it has applied.

| Option | Why not |
|---|---|
| Save only the serial number | A start with an older file could then only refuse to run, which takes a relay down for a copying mistake |
| Accept an older file that restores nobody | With 5 adding a station and 6 removing it, 4 is harmless, and then 5 counts as newer |
| The time as the serial number | It orders a build over a restored backup after the newest file, though that build can reuse IDs |
| Save the copy before applying it | A stalled disk would delay a revocation. The copy follows, and is retried |

**Wrong guess.** Every file first declared `version=3`. An upgrade test, which builds with the new program and starts an old node, then failed, and an operator could not have
revoked a key during a rolling upgrade. Readers of version 2 skip the end of line 1, so a file with no new column declares 2.

Files of earlier releases all have serial number 0. Between two of them `next_id` and the set of IDs show a returning station, but nothing shows a returning key.

A file built afresh shows as a key with another ID. Two builds can move a key legitimately, so that check applies only to equal or adjacent serial numbers.

The list's 65 generated variants gave no silent misreading: 41 the same file, 18 an error with the line and the cause, and 6 the changed text.

## One tower in two spellings

An independent model wrote `North` in one row and `north` in the others. `fleet build` made two towers with no message, which doubled the planned capacity and changed the relays.
It now refuses names of towers that differ only in letter case. Merging them would rename a tower of a running fleet unasked, and a check at loading would refuse the files of earlier releases.
Other misspellings, such as `north.`, cannot be told from another tower.
