package history

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Version is the version of the file format that is written. Every earlier one can be read.
const Version = 5

// line is the JSON form of an Entry. The keys that occur millions of times are short.
type line struct {
	Kind    Kind `json:"k"`
	Version int  `json:"version,omitempty"`
	// EntryCount, in the end line, counts the part's earlier lines, so that a lost one is noticed.
	EntryCount int64 `json:"entries,omitempty"`

	Time         time.Duration         `json:"t"`
	Station      int                   `json:"s,omitempty"`
	Request      int                   `json:"n,omitempty"`
	Decision     string                `json:"id,omitempty"`
	Vote         protocol.Vote         `json:"vote,omitempty"`
	Result       decision.Result       `json:"result,omitempty"`
	Ceiling      float64               `json:"ceiling,omitempty"`
	Error        decision.ErrorCode    `json:"error,omitempty"`
	Event        decision.EventType    `json:"ev,omitempty"`
	EventID      string                `json:"ev_id,omitempty"`
	Status       decision.Status       `json:"st,omitempty"`
	Reason       decision.Reason       `json:"why,omitempty"`
	Group        protocol.Group        `json:"group,omitempty"`
	Execution    decision.Execution    `json:"exec,omitempty"`
	Confirmation decision.Confirmation `json:"confirm,omitempty"`
	Rounds       int                   `json:"r,omitempty"`
	SplitBound   float64               `json:"b,omitempty"`
	// ExecuteAt, ExecuteNotAfter, VoteBy and CommitAt are milliseconds after the creation time in the decision's ID.
	ExecuteAt        int64   `json:"at,omitempty"`
	ExecuteNotAfter  int64   `json:"until,omitempty"`
	VoteBy           int64   `json:"vote_by,omitempty"`
	CommitAt         int64   `json:"commit_at,omitempty"`
	PredictedGo      float64 `json:"predicted_go,omitempty"`
	UnreachableCount int     `json:"unreachable,omitempty"`

	Members []MemberRecord `json:"members,omitempty"`

	Header  *Header  `json:"header,omitempty"`
	Open    *Open    `json:"open,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Traffic *Traffic `json:"traffic,omitempty"`
	Health  *Health  `json:"health,omitempty"`
	Usage   *Usage   `json:"usage,omitempty"`
}

func newLine(entry *Entry) line {
	view := &entry.View
	encoded := line{
		Kind: entry.Kind, Time: entry.Time, Station: entry.Station, Request: entry.Request,
		Vote: entry.Vote, Result: entry.Result, Ceiling: entry.Ceiling, Error: entry.Error, Event: entry.Event,
		Status: view.Status, Reason: view.Reason, Group: view.Group, Execution: view.Execution, Confirmation: view.Confirmation,
		Rounds: view.Rounds, SplitBound: view.SplitBound, Members: entry.Members,
		Header: entry.Header, Open: entry.Open, Fault: entry.Fault, Traffic: entry.Traffic, Health: entry.Health, Usage: entry.Usage,
	}
	if entry.Decision != (decision.ID{}) {
		encoded.Decision = entry.Decision.String()
	}
	encoded.ExecuteAt, encoded.ExecuteNotAfter = encodeTime(entry.Decision, view.ExecuteAt), encodeTime(entry.Decision, view.ExecuteNotAfter)
	switch {
	case entry.Kind == KindHeader:
		encoded.Version = Version
	case entry.Kind == KindOpened:
		encoded.PredictedGo, encoded.CommitAt = view.PredictedGo, encodeTime(entry.Decision, view.CommitAt)
		encoded.UnreachableCount = view.UnreachableCount
	case entry.Event == decision.EventProposed:
		encoded.VoteBy = encodeTime(entry.Decision, view.VoteBy)
	case entry.Event == decision.EventExecute:
		encoded.EventID = entry.EventID
	}
	return encoded
}

func (l *line) toEntry() (Entry, error) {
	entry := Entry{
		Kind: l.Kind, Time: l.Time, Station: l.Station, Request: l.Request,
		Vote: l.Vote, Result: l.Result, Ceiling: l.Ceiling, Error: l.Error, Event: l.Event, EventID: l.EventID, Members: l.Members,
		View: View{
			Status: l.Status, Reason: l.Reason, Group: l.Group, Execution: l.Execution, Confirmation: l.Confirmation,
			Rounds: l.Rounds, SplitBound: l.SplitBound, PredictedGo: l.PredictedGo, UnreachableCount: l.UnreachableCount,
		},
		Header: l.Header, Open: l.Open, Fault: l.Fault, Traffic: l.Traffic, Health: l.Health, Usage: l.Usage,
	}
	if l.Decision == "" {
		return entry, nil
	}
	var err error
	if entry.Decision, err = decision.ParseID(l.Decision); err != nil {
		return Entry{}, err
	}
	view := &entry.View
	view.ExecuteAt, view.ExecuteNotAfter = decodeTime(entry.Decision, l.ExecuteAt), decodeTime(entry.Decision, l.ExecuteNotAfter)
	view.VoteBy, view.CommitAt = decodeTime(entry.Decision, l.VoteBy), decodeTime(entry.Decision, l.CommitAt)
	return entry, nil
}

// encodeTime returns the milliseconds from the creation of id to at, or 0 for the zero time.
func encodeTime(id decision.ID, at time.Time) int64 {
	if at.IsZero() {
		return 0
	}
	return at.Sub(id.CreatedAt()).Milliseconds()
}

func decodeTime(id decision.ID, milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return id.CreatedAt().Add(time.Duration(milliseconds) * time.Millisecond)
}
