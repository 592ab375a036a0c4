package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const scheduleRounds = 3

var scheduleSize = modelSize{members: 2, rounds: scheduleRounds, spacing: 1}

func TestCutoffsRiseEvenlyUpToLast(t *testing.T) {
	const ms = time.Millisecond
	for schedule, expected := range map[protocol.Schedule][4]time.Duration{
		{First: 100 * ms, Span: 10 * ms, Last: 900 * ms}: {100 * ms, 103 * ms, 106 * ms, 110 * ms},
		{First: 895 * ms, Span: 10 * ms, Last: 900 * ms}: {895 * ms, 898 * ms, 900 * ms, 900 * ms},
		{Span: 10 * ms, Last: 900 * ms}:                  {900 * ms, 900 * ms, 900 * ms, 900 * ms},
		{First: 100 * ms, Last: 900 * ms}:                {900 * ms, 900 * ms, 900 * ms, 900 * ms},
	} {
		schedule.Rounds = 3
		for index, cutoff := range expected {
			require.Equal(t, cutoff, schedule.GetCutoff(protocol.Level(index+1)), "cutoff")
		}
	}
}

func (op operation) mayClose() bool { return op == opClose || op == opLearnAllGo || op >= opAdopt }

// getNextCutoff returns C(level+1).
func (s *station) getNextCutoff() time.Duration {
	return s.member.GetSchedule().GetCutoff(s.member.GetLatest().Level + 1)
}

func (s *station) hasThreshold() bool { return s.member.GetLatest().Level >= s.threshold }

// hasMissedClaim reports whether the member has closed without claiming its level.
func (s *station) hasMissedClaim() bool {
	return s.member.IsClosed() && s.claimedLevels <= s.member.GetLatest().Level
}

// closeOnlyAtThreshold keeps every member open until T(K), in addition to the present rules.
func closeOnlyAtThreshold(rules *variant) {
	prepareOperation := rules.prepareOperation
	rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
		now = prepareOperation(s, op, now)
		if op.mayClose() && now < s.member.GetSchedule().GetCloseTime(s.threshold, s.threshold) {
			return 0
		}
		return now
	}
}

// Each fault lets one member close while another can still claim.
func TestTimingFaultsSplitTwoThresholdsUnderRule13AndAllWithoutIt(t *testing.T) {
	testutil.SkipIfShort(t)
	tests := []variantTest{{name: "no fault, closing only at T(K)", expectedSplitDraws: 1, breakRule: closeOnlyAtThreshold}}
	for name, applyFault := range map[string]func(*variant){
		"arbitrary clocks": func(rules *variant) {
			rules.getClockError = func(int) int { return tickCount }
		},
		"one fast clock": func(rules *variant) {
			rules.getClockError = func(memberIndex int) int { return []int{tickCount, 1}[memberIndex] }
		},
		"settle period below the clock error": func(rules *variant) { rules.settleTicks = 0 },
		"no cutoff at the member": func(rules *variant) {
			rules.prepareOperation = func(_ *station, op operation, now time.Duration) time.Duration {
				if op == opClaim {
					return 0
				}
				return now
			}
		},
		"clock read before the sync": func(rules *variant) {
			rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
				if op == opBeginWrite && !s.member.IsSaved() {
					s.wasWriteInTime = now < s.getNextCutoff() && !s.member.IsClosed()
				}
				if op == opClaim && s.wasWriteInTime {
					return 0
				}
				return now
			}
		},
		"T(K) follows C(K) and not C(K+1)": func(rules *variant) {
			rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
				if op.mayClose() && s.member.GetLatest().Level > 0 {
					return now + toDuration(scheduleSize.spacing)
				}
				return now
			}
		},
		"two first cutoffs": func(rules *variant) {
			rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
				if op == opLearnFirstCutoff && now > 0 {
					s.member.LearnFirstCutoff(toDuration(firstCutoffTick + 1))
				}
				return now
			}
		},
	} {
		tests = append(tests,
			variantTest{name: name, expectedSplitDraws: 2, breakRule: applyFault},
			variantTest{name: name + ", closing only at T(K)", expectedSplitDraws: scheduleRounds, breakRule: func(rules *variant) {
				applyFault(rules)
				closeOnlyAtThreshold(rules)
			}})
	}
	runVariantTests(t, scheduleSize, tests)
}

func TestSearchRejectsBrokenSchedules(t *testing.T) {
	testutil.SkipIfShort(t)
	runVariantTests(t, scheduleSize, []variantTest{
		{name: "rule 13: GO at the cutoff", expectedSplitDraws: scheduleRounds, breakRule: func(rules *variant) {
			rules.prepareOperation = closeEarly(func(s *station, now time.Duration) bool { return s.hasThreshold() && now >= s.getNextCutoff() })
		}},
		{name: "rule 13: NO-GO at the cutoff", expectedSplitDraws: 2, breakRule: func(rules *variant) {
			rules.prepareOperation = closeEarly(func(s *station, now time.Duration) bool { return !s.hasThreshold() && now >= s.getNextCutoff() })
		}},
		{name: "rule 13: NO-GO at a missed cutoff, with a clock error above the spacing", expectedSplitDraws: 2, breakRule: func(rules *variant) {
			rules.settleTicks, rules.getClockError = 2, func(int) int { return 2 }
			rules.prepareOperation = closeEarly(func(s *station, now time.Duration) bool {
				return !s.hasThreshold() && now >= s.member.GetSchedule().GetCutoff(s.claimedLevels+1)
			})
		}},
		{name: "rule 13: a missed cutoff overrides GO", expectedViolation: violationNotOnDisk, breakRule: func(rules *variant) {
			rules.getResult = func(s *station) (protocol.Outcome, protocol.Group) {
				if outcome, _ := s.member.GetResult(); outcome == protocol.OutcomeGo && s.hasMissedClaim() {
					return protocol.OutcomeNoGo, protocol.GroupUncertain
				}
				return s.member.GetResult()
			}
		}},
		{name: "rule 13: a missed cutoff implies all_no_go", expectedViolation: violationFalseAllNoGo, breakRule: func(rules *variant) {
			rules.getResult = func(s *station) (protocol.Outcome, protocol.Group) {
				if outcome, _ := s.member.GetResult(); outcome == protocol.OutcomeNoGo {
					return outcome, protocol.GroupAllNoGo
				}
				return s.member.GetResult()
			}
		}},
		{name: "rule 13: adopt a level after closing", expectedViolation: violationFlip, breakRule: func(rules *variant) {
			rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
				if op == opAdopt+operation(s.threshold) && s.disk.Outcome == protocol.OutcomeNoGo {
					s.disk.Level, s.disk.Outcome = s.threshold, protocol.OutcomeGo
					s.member, s.written = protocol.RestoreMember(s.threshold, s.member.GetSchedule(), s.disk), s.disk
				}
				return now
			}
		}},
		{name: "rule 13: report at once after a restart", expectedSplitDraws: 2, breakRule: func(rules *variant) {
			rules.prepareOperation = closeEarly(func(s *station, _ time.Duration) bool { return s.restarted })
		}},
		{name: "rule 14: a pending view shows T(K)", expectedSplitDraws: scheduleRounds, breakRule: discloseIf(func(s *station, _ time.Duration) bool {
			return s.member.GetSchedule().First != 0
		})},
		{name: "rule 14: an open member discloses K after its cutoff", expectedSplitDraws: scheduleRounds, breakRule: discloseIf(func(s *station, now time.Duration) bool {
			return now >= s.getNextCutoff()
		})},
		{name: "rule 14: a restarted member discloses K", expectedSplitDraws: 2, breakRule: discloseIf(func(s *station, _ time.Duration) bool {
			return s.restarted
		})},
		{name: "rule 15: adopt level 1 without the first cutoff", expectedViolation: violationExecutionTime, breakRule: func(rules *variant) {
			rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
				if op > opAdopt {
					s.member.LearnFirstCutoff(s.member.GetSchedule().Last)
				}
				return now
			}
		}},
		{name: "rule 15: save level 1 without the first cutoff", expectedViolation: violationExecutionTime, breakRule: func(rules *variant) {
			rules.restore = func(s *station) {
				s.member = protocol.RestoreMember(s.threshold, scheduleSize.getSchedule(rules), s.disk)
			}
		}},
		{name: "rule 15: end the wait after a claim", expectedViolation: violationGoWithoutYes, breakRule: func(rules *variant) {
			rules.cancel = forceCancel
		}},
	})
}

// discloseIf returns a change of the rules that shows the adversary K whenever isDisclosed.
func discloseIf(isDisclosed func(s *station, now time.Duration) bool) func(*variant) {
	return func(rules *variant) {
		rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
			if op == opClose && isDisclosed(s, now) {
				s.disclosed = s.threshold
			}
			return now
		}
	}
}

// Reconciliation, inspection and the centres' feed rely on this.
func TestClosedMemberMayDiscloseThreshold(t *testing.T) {
	testutil.SkipIfShort(t)
	runVariantTests(t, scheduleSize, []variantTest{{name: "any close", expectedSplitDraws: 1, breakRule: discloseIf(func(s *station, _ time.Duration) bool {
		return s.member.IsClosed()
	})}})
}
