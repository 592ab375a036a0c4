package feed

import (
	"math"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// maxListedDecisions of an ActionState leave a reply in one datagram. Interlocks let only one of them switch.
const maxListedDecisions = 8

// ActionVersionField is the field of the conflict that answers a Call.ActionVersion which is out of date.
const ActionVersionField = "action_version"

// NormalizeAction makes texts equal that gonogo-controller takes for one action.
func NormalizeAction(text string) string {
	return norm.NFC.String(strings.Join(strings.Fields(strings.ToLower(text)), " "))
}

// ActionState is what a station knows, at one instant, of an action in its controller's report.
type ActionState struct {
	// Version starts at a random value in each process, and changes with each decision of the action that the station saves. It is not 0.
	Version uint64
	// Decisions has the newest of the decision that last changed Version and those that are unfinished.
	Decisions []decision.ID
	// IsInPosition is that of the action's Item.
	IsInPosition bool
}

func (a *ActionState) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &a.Version, math.MaxUint64)
	codec.Slice(c, &a.Decisions, maxListedDecisions, func(id *decision.ID) { c.Fixed(id[:]) })
	c.Flags(&a.IsInPosition)
}

// replaceActions keeps the state of each action that items still has.
func (s *Station) replaceActions(items []Item) {
	previous := s.actions
	s.actions = map[string]ActionState{}
	for _, item := range items {
		if item.Kind != ItemAction {
			continue
		}
		state, isKnown := previous[item.Name]
		if !isKnown {
			state.Version = s.config.Random.Uint64()>>1 + 1
		}
		state.IsInPosition = item.IsInPosition
		s.actions[item.Name] = state
	}
}

// observeDecision takes the spec of a record that was not unfinished before.
func (s *Station) observeDecision(spec *decision.Spec) {
	if len(s.actions) == 0 || spec.Test {
		return
	}
	text := NormalizeAction(spec.Action)
	if state, isKnown := s.actions[text]; isKnown {
		state.Version, state.Decisions = state.Version+1, []decision.ID{spec.ID}
		s.actions[text] = state
	}
}

// describeAction returns nil unless the controller has reported text.
func (s *Station) describeAction(text string) *ActionState {
	state, isKnown := s.actions[text]
	if !isKnown {
		return nil
	}
	ids := slices.Clone(state.Decisions)
	for id, held := range s.unfinished {
		if spec := held.entry.Spec; !spec.Test && !slices.Contains(state.Decisions, id) && NormalizeAction(spec.Action) == text {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, decision.CompareIDs)
	state.Decisions = ids[max(len(ids)-maxListedDecisions, 0):]
	return &state
}
