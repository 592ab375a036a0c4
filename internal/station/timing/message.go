package timing

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
)

// maxTime bounds each time in a message, so that no sum of two overflows.
const maxTime = time.Duration(math.MaxInt64 / 2)

// key orders decisions: the creation time in milliseconds, followed by 16 random bits of the ID.
type key uint64

func getKey(id decision.ID) key {
	return key(id.CreatedAt().UnixMilli())<<16 | key(binary.BigEndian.Uint16(id[len(id)-2:]))
}

// runTraits is what the decisions of a run have in common, besides their clock.
type runTraits struct {
	// hasClock is false if the sender has no timers of its own for them.
	hasClock bool
	// isChallenge, in a request, applies the clock also to those that the receiver has executed.
	isChallenge bool
	// mayLackPause, in a reply, means that the sender has had a sign of a pause since it last corrected them.
	mayLackPause bool
	// holdsResult, in a reply, means that the sender has the caller's results, whose windows may still be open.
	holdsResult bool
}

// run stands for the decisions from first to last that the sender shares with the receiver. Both ends are such decisions.
type run struct {
	first, last key
	runTraits
	// lead is the clock that their timers imply minus message.wall. It is the lowest of theirs, within runTolerance.
	lead time.Duration
	// maxLead is the highest, and isNeeded selects the run for a request. Neither is sent.
	maxLead  time.Duration
	isNeeded bool
}

// runList is a sequence of runs in the making.
type runList []run

// add extends the last run by next, a single decision, if they are alike.
func (l *runList) add(next run) {
	next.last, next.maxLead = next.first, next.lead
	if count := len(*l); count > 0 {
		last := &(*l)[count-1]
		if low, high := min(last.lead, next.lead), max(last.maxLead, next.lead); last.runTraits == next.runTraits && high-low <= runTolerance {
			last.last, last.lead, last.maxLead, last.isNeeded = next.first, low, high, last.isNeeded || next.isNeeded
			return
		}
	}
	*l = append(*l, next)
}

// message is the body of a request or reply of rpc.KindTime.
type message struct {
	// wall is the sender's wall clock since the Unix epoch, in whole milliseconds.
	wall time.Duration
	runs runList

	// needsPauses, in a request, asks for pauses.
	needsPauses bool
	// pauses are the sender's, with Start as the time before the reply.
	pauses []clockoffset.Pause

	// The other fields are those of a reply.

	// isTruncated means that a decision without a run may still have timers.
	isTruncated bool
	// steadyTime is how long the wall clock has had no step, or zero if peers do not confirm it.
	steadyTime time.Duration
	// hasRecentStep means that it has stepped since the start, while a decision may have been open.
	hasRecentStep bool
	// If knowsOwnDecisions, none that the sender has opened, and that may still be open, is dated after newestOwn.
	knowsOwnDecisions bool
	newestOwn         time.Duration
}

func (m *message) code(c *codec.Coder) {
	c.Flags(&m.needsPauses, &m.isTruncated, &m.hasRecentStep, &m.knowsOwnDecisions)
	codeOffset(c, &m.wall)
	c.Milliseconds(&m.steadyTime, maxTime)
	if m.knowsOwnDecisions {
		c.Milliseconds(&m.newestOwn, maxTime)
	}
	previous := key(m.wall.Milliseconds()) << 16
	codeList(c, (*[]run)(&m.runs), maxRunCount, func(c *codec.Coder, r *run) {
		offset, length := int64(r.first-previous), uint64(r.last-r.first)
		c.Flags(&r.hasClock, &r.isChallenge, &r.mayLackPause, &r.holdsResult)
		codec.Signed(c, &offset)
		r.first = previous + key(offset)
		codec.Unsigned(c, &length, math.MaxUint64-uint64(r.first))
		r.last = r.first + key(length)
		previous = r.last
		codeOffset(c, &r.lead)
	})
	codeList(c, &m.pauses, clockoffset.MaxListedPauses, func(c *codec.Coder, pause *clockoffset.Pause) {
		c.Milliseconds(&pause.Start, maxTime)
		c.Milliseconds(&pause.Duration, maxTime/clockoffset.MaxListedPauses)
	})
}

// codeOffset rounds down to milliseconds, so that a clock is never stated too high.
func codeOffset(c *codec.Coder, value *time.Duration) {
	count := value.Milliseconds()
	if time.Duration(count)*time.Millisecond > *value {
		count--
	}
	codec.Signed(c, &count)
	c.Require(!c.IsDecoding() || -maxTime.Milliseconds() <= count && count <= maxTime.Milliseconds())
	*value = time.Duration(count) * time.Millisecond
}

// codeList gives each element a length, so that a later version can append fields to it.
func codeList[T any](c *codec.Coder, list *[]T, limit int, codeElement func(*codec.Coder, *T)) {
	codec.Slice(c, list, limit, func(element *T) { c.Delimited(func(c *codec.Coder) { codeElement(c, element) }) })
}

func (m *message) encode() []byte { return codec.Encode(m.code) }

func decodeMessage(body []byte) (m message, err error) {
	err = codec.DecodePrefix(body, m.code)
	return m, err
}

// getAge returns the age of id by the clock that is lead ahead of the sender's wall clock.
func (m *message) getAge(id decision.ID, lead time.Duration) time.Duration {
	return m.wall + lead - getCreationTime(id)
}

func (m *message) findRun(id decision.ID) *run {
	for index, k := 0, getKey(id); index < len(m.runs); index++ {
		if r := &m.runs[index]; r.first <= k && k <= r.last {
			return r
		}
	}
	return nil
}
