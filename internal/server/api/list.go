package api

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// scanBatchSize bounds the time for which one Backend.List call occupies the engine.
	scanBatchSize = 256
	// maxScannedPerPage bounds the work of a page whose filters match little.
	maxScannedPerPage = 10_000
	// historyCheckTimeout covers the time after which the history check counts a node as silent.
	historyCheckTimeout  = 5 * time.Second
	historyCheckInterval = 50 * time.Millisecond
)

// FilterInput is exported because huma ignores the fields of an unexported embedded struct.
type FilterInput struct {
	Since        string `query:"since" doc:"Earliest creation time, inclusive (RFC 3339)."`
	Until        string `query:"until" doc:"Latest creation time, exclusive (RFC 3339)."`
	Outcome      string `query:"outcome" enum:"pending,go,no_go,abstained,unsaved,recovering,unknown,expired"`
	Group        string `query:"group" enum:"all_go,all_no_go,uncertain,split"`
	Execution    string `query:"execution" enum:"scheduled,due,executed,missed,unknown"`
	Confirmation string `query:"confirmation" enum:"pending,completed,failed,unconfirmed"`
	Member       string `query:"member" doc:"The name that a member has now, or had at the time of the decision."`
}

type listInput struct {
	FilterInput
	Action    string `query:"action" doc:"A whole text. Letter case and spacing do not matter."`
	Limit     int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
	Order     string `query:"order" default:"oldest" enum:"oldest,newest" doc:"Which decision comes first."`
	PageToken string `query:"page_token" doc:"next_page_token of the previous page."`
}

type filter struct {
	from decision.ID
	// until is zero for no upper bound.
	until time.Time
	// hasMember is nil for any members.
	hasMember func(*decision.Spec) bool
	hint      centre.Hint
}

func (s *server) parseFilter(input FilterInput) (filter, error) {
	since, until, err := parseTimeRange(input.Since, input.Until)
	if err != nil {
		return filter{}, err
	}
	result := filter{from: findFirstID(since), until: until}
	result.hint.Filter = centre.Filter{
		Status: decision.Status(input.Outcome), Group: protocol.Group(input.Group),
		Execution: decision.Execution(input.Execution), Confirmation: decision.Confirmation(input.Confirmation),
	}
	if input.Member != "" {
		result.hasMember, result.hint.Members, err = s.views.newMemberFilter(input.Member)
	}
	return result, err
}

func (f *filter) matches(view *decision.View) bool {
	return f.hint.Filter.Matches(view) && (f.hasMember == nil || f.hasMember(&view.Spec))
}

func (s *server) listDecisions(ctx context.Context, input *listInput) (*response[client.Page], error) {
	selected, err := s.parseFilter(input.FilterInput)
	if err != nil {
		return nil, err
	}
	gapErr := s.checkHistoryGap(&selected, false)
	// A search for the orders of one member does not depend on other stations. With since, gapErr can be about the centre's retention.
	if gapErr != nil && s.centre != nil && input.Action != "" && input.Since == "" && s.centre.HasReportsOf(selected.hint.Members) {
		gapErr = nil
	}
	views, err := s.scanPage(ctx, &selected, input)
	if err != nil {
		return nil, err
	}
	page := client.Page{Decisions: []client.Decision{}}
	scannedCount, action := 0, feed.NormalizeAction(input.Action)
	for view, err := range views {
		if err != nil {
			return nil, err
		}
		if scannedCount++; len(page.Decisions) == input.Limit || scannedCount > maxScannedPerPage {
			page.NextPageToken = view.Spec.ID.String()
			break
		}
		if selected.matches(view) && (action == "" || feed.NormalizeAction(view.Spec.Action) == action) {
			page.Decisions = append(page.Decisions, s.views.convertView(view))
		}
	}
	if err := s.checkHistory(&selected, gapErr); err != nil {
		page.Incomplete = err.Error()
	}
	return &response[client.Page]{page}, nil
}

// waitForHistoryGap repeats checkHistoryGap, for up to historyCheckTimeout, while other nodes are about to answer.
// That timeout starts once each node has been asked. The total is at most client.MaxWait, which every client allows for.
func (s *server) waitForHistoryGap(ctx context.Context, selected *filter) error {
	ctx, cancel := context.WithTimeout(ctx, client.MaxWait)
	defer cancel()
	deadline := time.Now().Add(historyCheckTimeout)
	for {
		err := s.checkHistoryGap(selected, true)
		if !errors.Is(err, decision.ErrHistoryCheckPending) {
			return err
		}
		if errors.Is(err, decision.ErrHistorySweepPending) {
			deadline = time.Now().Add(historyCheckTimeout)
		} else if time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(historyCheckInterval):
		}
	}
}

// checkHistory follows a scan, and fails if the node lacks decisions of the filter's time range. gapErr is the result of
// checkHistoryGap from before the scan, since a lost decision can return after the scan has passed it.
func (s *server) checkHistory(selected *filter, gapErr error) error {
	var err error
	if s.CheckHistory != nil && s.centre == nil {
		err = s.CheckHistory(selected.from, selected.findEndID())
	}
	switch {
	case gapErr == nil:
		return err
	case err == nil:
		return decision.NewError(decision.CodeUnavailable, "", "%v", gapErr)
	default:
		return decision.NewError(decision.CodeUnavailable, "", "%v; %v", err, gapErr)
	}
}

func (s *server) checkHistoryGap(selected *filter, canWait bool) error {
	if s.centre != nil {
		return s.centre.CheckHistory(selected.from, selected.findEndID())
	} else if s.CheckHistoryGap == nil {
		return nil
	}
	return s.CheckHistoryGap(selected.from, selected.findEndID(), canWait)
}

// findEndID returns the lowest ID after the time range, or zero if that has no end.
func (f *filter) findEndID() (before decision.ID) {
	if !f.until.IsZero() {
		before = findFirstID(f.until)
	}
	return before
}

// scanPage iterates over the filter's time range in the requested order, from the page token on.
func (s *server) scanPage(ctx context.Context, selected *filter, input *listInput) (iter.Seq2[*decision.View, error], error) {
	var token decision.ID
	if input.PageToken != "" {
		var err error
		if token, err = parseID("page_token", input.PageToken); err != nil {
			return nil, err
		}
	}
	if input.Order != "newest" {
		if decision.CompareIDs(token, selected.from) < 0 {
			token = selected.from
		}
		return s.scanDecisions(ctx, selected.hint, token, selected.until), nil
	}
	var before decision.ID
	if input.PageToken != "" {
		before = token.GetNext()
	}
	if !selected.until.IsZero() && (input.PageToken == "" || !token.CreatedAt().Before(selected.until)) {
		before = findFirstID(selected.until)
	}
	return s.scanBackend(ctx, selected.hint, before, true, func(id decision.ID) bool {
		return decision.CompareIDs(id, selected.from) < 0 || !selected.until.IsZero() && !id.CreatedAt().Before(selected.until)
	}), nil
}

// scanDecisions iterates over stored decisions from an ID, up to a creation time unless until is zero.
// An error is the last element.
func (s *server) scanDecisions(ctx context.Context, hint centre.Hint, from decision.ID, until time.Time) iter.Seq2[*decision.View, error] {
	return s.scanBackend(ctx, hint, from, false, func(id decision.ID) bool { return !until.IsZero() && !id.CreatedAt().Before(until) })
}

// scanBackend repeats Backend.List until isPastEnd.
func (s *server) scanBackend(ctx context.Context, hint centre.Hint, from decision.ID, isDescending bool, isPastEnd func(decision.ID) bool) iter.Seq2[*decision.View, error] {
	return func(yield func(*decision.View, error) bool) {
		for next := from; ; {
			views, err := s.listBatch(ctx, hint, next, isDescending)
			for i := range views {
				if isPastEnd(views[i].Spec.ID) || !yield(&views[i], nil) {
					return
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(views) < scanBatchSize {
				return
			}
			if next = views[len(views)-1].Spec.ID; !isDescending {
				next = next.GetNext()
			}
		}
	}
}

// listBatch is Backend.List, with a centre's indexes.
func (s *server) listBatch(ctx context.Context, hint centre.Hint, from decision.ID, isDescending bool) ([]decision.View, error) {
	if s.centre != nil && ctx.Err() == nil {
		return s.centre.ListWithHint(hint, from, scanBatchSize, isDescending)
	} else if s.centre != nil {
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	return s.Backend.List(ctx, from, scanBatchSize, isDescending)
}

// findFirstID returns the lowest ID created at or after t.
func findFirstID(t time.Time) decision.ID {
	return decision.GetLowestID(t.Add(time.Millisecond - 1))
}

// parseTimeRange returns the zero time for an absent bound.
func parseTimeRange(sinceText, untilText string) (since, until time.Time, err error) {
	since, sinceErr := parseTime("since", sinceText)
	until, untilErr := parseTime("until", untilText)
	if untilText != "" && until.IsZero() {
		until = time.Unix(0, 0) // As early as any ID, where the zero time would mean no bound.
	}
	return since, until, cmp.Or(sinceErr, untilErr)
}

func parseTime(field, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, decision.NewError(decision.CodeInvalid, field, "%.64q is not an RFC 3339 time such as 2027-01-08T07:00:00Z (in a URL, write + as %%2B)", text)
	}
	return parsed, nil
}
