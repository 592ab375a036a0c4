package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestWindowOpensWhenLevelAboveThresholdIsSaved(t *testing.T) {
	const ms = time.Millisecond
	// Without level 2 a member executes at 5 s.
	schedule := protocol.Schedule{First: 3000 * ms, Span: 2000 * ms, Last: time.Minute, Rounds: 2, Settle: 900 * ms, Margin: 100 * ms, MaxSkew: 2000 * ms}
	for name, test := range map[string]struct{ learnedAt, savedAt, expected time.Duration }{
		"before the earliest time":       {1000 * ms, 1005 * ms, 3000 * ms},
		"a slow sync before that time":   {1000 * ms, 2900 * ms, 3000 * ms},
		"between the two times":          {3500*ms + 300, 3505 * ms, 3500 * ms},
		"a sync that exceeds the margin": {3500 * ms, 4700 * ms, 4700 * ms},
		"a sync after the latest time":   {1000 * ms, 6000 * ms, 5000 * ms},
		"after the close":                {4950 * ms, 4955 * ms, 5000 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			member := protocol.NewMember(1, schedule)
			member.CastVote(protocol.VoteYes)
			for level, at := range []time.Duration{0, test.learnedAt} {
				member.ConfirmSaved(0, member.GetLatest())
				member.ClaimSavedLevel(0)
				require.True(t, member.LearnLevel(at, protocol.Level(level+1)))
			}
			require.Zero(t, member.GetSkew(), "skew before the sync")
			member.ConfirmSaved(test.savedAt, member.GetLatest())
			require.Equal(t, test.expected, member.GetLatestExecuteTime()-member.GetSkew())
			require.NoError(t, member.CheckInvariants())
		})
	}
}

func TestSearchRejectsBrokenEarlyExecution(t *testing.T) {
	testutil.SkipIfShort(t)
	size := modelSize{members: 2, rounds: 2, spacing: 1, skew: 2}
	getEarliestTime := func(s *station) time.Duration {
		return s.member.GetSchedule().GetExecuteTime(s.threshold, s.threshold) - toDuration(size.skew)
	}
	runVariantTests(t, size, []variantTest{
		{name: "execute early with level K", expectedSplitDraws: size.rounds, breakRule: func(rules *variant) {
			rules.prepareOperation = closeEarly(func(s *station, now time.Duration) bool { return s.hasThreshold() && now >= getEarliestTime(s) })
		}},
		{name: "open the window early with level K", expectedViolation: violationEarlyWindow, breakRule: func(rules *variant) {
			rules.getWindowStart = func(s *station) time.Duration {
				if s.member.GetSaved().Level >= s.threshold {
					return getEarliestTime(s)
				}
				return s.member.GetLatestExecuteTime()
			}
		}},
		{name: "time a clock probe from T(K) before level K+1", expectedSplitDraws: size.rounds, breakRule: discloseIf(func(s *station, now time.Duration) bool {
			return now >= getEarliestTime(s)
		})},
		{name: "execute before level K+1 is on disk", expectedViolation: violationLaterWindow, breakRule: func(rules *variant) {
			rules.getWindowStart = func(s *station) time.Duration { return s.member.GetLatestExecuteTime() - s.member.GetLatest().Skew }
		}},
		{name: "save level K+1 without the window", expectedViolation: violationLaterWindow, breakRule: func(rules *variant) {
			rules.restore = func(s *station) {
				s.disk.Skew, s.written.Skew = 0, 0
				s.member = protocol.RestoreMember(s.threshold, s.savedSchedule, s.disk)
			}
		}},
		{name: "execute at once with level K+1", expectedViolation: violationWindowRange, breakRule: func(rules *variant) {
			rules.prepareOperation = func(s *station, _ operation, now time.Duration) time.Duration {
				if schedule := s.member.GetSchedule(); s.member == protocol.NewMember(s.threshold, schedule) {
					schedule.MaxSkew = time.Hour
					s.member = protocol.NewMember(s.threshold, schedule)
				}
				return now
			}
		}},
	})
}
