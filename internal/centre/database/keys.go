package database

import (
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// The first byte of each key. An index entry has no value.
const (
	// alarmPrefix + alarm.Type + ID is the index of open alarms.
	alarmPrefix = 'a'
	// actionsPrefix + station maps to storedActions.
	actionsPrefix = 'b'
	// statePrefix + day + formatState + stateTerminator + ID is the index by state.
	statePrefix = 'c'
	// summaryPrefix + ID maps to a Summary. IDs sort by creation time, so this is also the time index.
	summaryPrefix = 'd'
	// refillPrefix + station maps to a refill.
	refillPrefix = 'e'
	// namePrefix + station + Unix milliseconds maps to the name that the station had from then on.
	namePrefix = 'f'
	// tagPrefix + day + tag + ID is the index by tag. With the day first, retention deletes one range.
	tagPrefix = 'g'
	// tagIndexKey maps to the header from when the index by tag was built.
	tagIndexKey = 'G'
	// headerKey maps to the header.
	headerKey = 'h'
	// incidentPrefix + ID is the index of the incidents.
	incidentPrefix = 'i'
	// diskPrefix + station maps to a storedDisk.
	diskPrefix = 'j'
	// openingPrefix + idempotency key maps to an Opening.
	openingPrefix = 'k'
	// memberPrefix + day + station + millisecond of the day is the index by member. With the day
	// first, compaction never rewrites earlier days. With a time in place of the ID, it is half the size.
	memberPrefix = 'm'
	// specLackingPrefix + ID is the index of the summaries with no spec.
	specLackingPrefix = 'n'
	// pendingPrefix + ID was the index of the summaries with a spec and no outcome, which statePrefix replaces.
	pendingPrefix = 'p'
	// stationAlarmPrefix + station + type maps to an open StationAlarm.
	stationAlarmPrefix = 'o'
	// undeliveredPrefix + ID is the index of the summaries whose resolution some member lacks.
	undeliveredPrefix = 'r'
	// stationPrefix + station maps to a Station.
	stationPrefix = 's'
	// timerPrefix + ID is the index of the summaries with a timer.
	timerPrefix = 't'
	// dayStatePrefix + day maps to a dayState.
	dayStatePrefix = 'u'
	// sequencePrefix + header.sequence maps to incidentIndexMarker, or has no value. Each write deletes that of the write before it.
	sequencePrefix = 'w'
	// historyPrefix + Unix milliseconds + number + ID is the index of all alarms about decisions, by onset.
	// With the number 0, and station + type in place of the ID, it maps to a StationAlarm.
	historyPrefix = 'y'
)

const dayMilliseconds = int64(24 * time.Hour / time.Millisecond)

func makeKey(prefix []byte, id decision.ID) []byte {
	return append(prefix[:len(prefix):len(prefix)], id[:]...)
}

func makeSummaryKey(id decision.ID) []byte { return makeKey([]byte{summaryPrefix}, id) }

func makeAlarmPrefix(alarmType alarm.Type) []byte { return []byte{alarmPrefix, byte(alarmType)} }

func makeStationKey(station fleet.StationID) []byte {
	return binary.BigEndian.AppendUint32([]byte{stationPrefix}, uint32(station))
}

func makeSequenceKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{sequencePrefix}, sequence)
}

func makeOpeningKey(key string) []byte { return append([]byte{openingPrefix}, key...) }

func makeHistoryPrefix(raisedAt time.Time, number int) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64([]byte{historyPrefix}, uint64(max(raisedAt.UnixMilli(), 0))), uint16(number))
}

func parseHistoryNumber(key []byte) int { return int(binary.BigEndian.Uint16(key[9:])) }

func makeDayPrefix(day int64) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), memberPrefix), uint32(day))
}

func makeMemberKey(day int64, station fleet.StationID, millisecond int64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(makeDayPrefix(day), uint32(station)), uint32(millisecond))
}

func parseMemberKey(key []byte) (day, millisecond int64) {
	return int64(binary.BigEndian.Uint32(key[1:])), int64(binary.BigEndian.Uint32(key[9:]))
}

// findFirstID returns the lowest ID created in the given Unix millisecond.
func findFirstID(millisecond int64) decision.ID {
	return decision.GetLowestID(time.UnixMilli(millisecond))
}

// listIDIndexPrefixes returns the indexes whose keys are a fixed prefix and an ID.
func listIDIndexPrefixes() [][]byte {
	prefixes := [][]byte{{specLackingPrefix}, {timerPrefix}, {undeliveredPrefix}, {incidentPrefix}}
	for alarmType := range alarm.DecisionTypeCount {
		prefixes = append(prefixes, makeAlarmPrefix(alarmType))
	}
	return prefixes
}

// listIndexPrefixes returns the indexes, other than that by member, in which summary belongs.
func listIndexPrefixes(summary *Summary) (prefixes []string) {
	if len(summary.Stations) == 0 {
		return nil
	}
	if prefixes = []string{makeStatePrefix(summary)}; summary.Spec == nil {
		prefixes = append(prefixes, string(rune(specLackingPrefix)))
	}
	if !summary.GetTimerStart().IsZero() {
		prefixes = append(prefixes, string(rune(timerPrefix)))
	}
	if summary.ListUndelivered() != nil {
		prefixes = append(prefixes, string(rune(undeliveredPrefix)))
	}
	if summary.isIncident() {
		prefixes = append(prefixes, string(rune(incidentPrefix)))
	}
	for index, occurrence := range summary.Alarms {
		prefixes = append(prefixes, string(makeHistoryPrefix(occurrence.RaisedAt, index+1)))
		if occurrence.IsOpen() {
			prefixes = append(prefixes, string(makeAlarmPrefix(occurrence.Type)))
		}
	}
	return prefixes
}

func parseStationKey(key []byte) fleet.StationID {
	return fleet.StationID(binary.BigEndian.Uint32(key[1:]))
}
