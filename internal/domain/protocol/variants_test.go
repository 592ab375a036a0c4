package protocol_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// variant is how the model calls the production code. Tests replace one rule to break the protocol.
type variant struct {
	getThreshold    func(draw protocol.Level) protocol.Level
	advertise       func(*station) protocol.Claim
	getResult       func(*station) (protocol.Outcome, protocol.Group)
	mayWrite        func(*station) bool
	restore, cancel func(*station)
	confirmSync     func(s *station, now time.Duration)
	getWindowStart  func(*station) time.Duration
	raise           func(protocol.State, protocol.MemberSet) protocol.State
	// prepareOperation runs before each operation, and returns the clock reading that the member gets.
	prepareOperation func(s *station, op operation, now time.Duration) time.Duration
	// getClockError returns how far a member's clock may be ahead of the true time. It never rises with the index.
	getClockError func(memberIndex int) int
	settleTicks   int
	// foreignLevel is a level of another decision that members accept for this one.
	foreignLevel uint8
}

func newProductionRules() *variant {
	return &variant{
		getThreshold:     func(draw protocol.Level) protocol.Level { return draw },
		advertise:        func(s *station) protocol.Claim { return s.member.GetClaim() },
		getResult:        func(s *station) (protocol.Outcome, protocol.Group) { return s.member.GetResult() },
		mayWrite:         func(*station) bool { return true },
		prepareOperation: func(_ *station, _ operation, now time.Duration) time.Duration { return now },
		getClockError:    func(int) int { return 1 },
		settleTicks:      1,
		restore:          func(s *station) { s.member = protocol.RestoreMember(s.threshold, s.savedSchedule, s.disk) },
		cancel:           func(s *station) { s.member.Cancel() },
		confirmSync:      confirmIfOnDisk,
		getWindowStart:   func(s *station) time.Duration { return s.member.GetLatestExecuteTime() - s.member.GetSkew() },
		raise:            protocol.State.Raise,
	}
}

func confirmIfOnDisk(s *station, now time.Duration) {
	if s.disk == s.written {
		s.member.ConfirmSaved(now, s.written)
	}
}

// replaceClaimedLevel returns an advertise rule that claims getLevel in place of the saved level.
func replaceClaimedLevel(getLevel func(*station) protocol.Level) func(*station) protocol.Claim {
	return func(s *station) protocol.Claim {
		claim := s.member.GetClaim()
		if claim.Kind == protocol.ClaimLevel {
			claim.Level = getLevel(s)
		}
		return claim
	}
}

// forceCancel replaces the vote by a NO without asking the member whether that is safe.
func forceCancel(s *station) {
	if saved := s.member.GetSaved(); !s.member.IsClosed() && s.member.IsSaved() && saved.Level == 0 {
		s.member = protocol.NewMember(s.threshold, s.savedSchedule)
		s.member.ConfirmSaved(0, saved)
		s.member.Cancel()
	}
}

// closeEarly returns a prepareOperation rule that lets a member close whenever isDue.
func closeEarly(isDue func(s *station, now time.Duration) bool) func(*station, operation, time.Duration) time.Duration {
	return func(s *station, op operation, now time.Duration) time.Duration {
		if op == opClose && isDue(s, now) {
			return s.member.GetCloseTime()
		}
		return now
	}
}

func stopAtThreshold(rules *variant) {
	rules.advertise = func(s *station) protocol.Claim {
		if s.member.GetSaved().Level >= s.threshold {
			return protocol.Claim{}
		}
		return s.member.GetClaim()
	}
}

// variantTest is a change to the rules, with the number of thresholds that it splits, an invariant that it breaks, or both.
type variantTest struct {
	name               string
	breakRule          func(*variant)
	expectedSplitDraws int
	expectedViolation  string
}

func runVariantTests(t *testing.T, size modelSize, tests []variantTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			rules, limit := newProductionRules(), searchLimit{skipsSolved: test.expectedViolation == ""}
			test.breakRule(rules)
			if test.expectedSplitDraws == 0 {
				limit.finalViolation = test.expectedViolation
			}
			result := searchModel(size, rules, limit)
			t.Logf("%d positions; %d of %d thresholds split; violations: %v", result.positionCount, result.splitDraws, size.rounds, result.violations)
			if test.expectedSplitDraws != 0 && result.splitDraws != test.expectedSplitDraws {
				t.Errorf("splitDraws = %d, expected %d", result.splitDraws, test.expectedSplitDraws)
			}
			if test.expectedViolation != "" && !result.violations[test.expectedViolation] {
				t.Errorf("violation %q was not found", test.expectedViolation)
			}
		})
	}
}

func TestSearchRejectsBrokenVariants(t *testing.T) {
	testutil.SkipIfShort(t)
	const rounds = 3
	runVariantTests(t, modelSize{members: 2, rounds: rounds}, []variantTest{
		{name: "fixed threshold", expectedSplitDraws: rounds, breakRule: func(rules *variant) {
			rules.getThreshold = func(protocol.Level) protocol.Level { return 2 }
		}},
		{name: "raise without the last member", expectedViolation: violationLevelGap, breakRule: func(rules *variant) {
			rules.raise = func(state protocol.State, all protocol.MemberSet) protocol.State { return state.Raise(all >> 1) }
		}},
		{name: "rule 1: advertise before the sync", expectedSplitDraws: rounds, expectedViolation: violationLevelGap, breakRule: func(rules *variant) {
			rules.advertise = replaceClaimedLevel(func(s *station) protocol.Level { return s.member.GetLatest().Level })
		}},
		{name: "rule 1: sync only at the threshold", expectedSplitDraws: rounds, breakRule: func(rules *variant) {
			rules.mayWrite = func(s *station) bool {
				latest := s.member.GetLatest()
				return latest.Level == 0 || latest.Level >= s.threshold || s.member.IsClosed()
			}
			rules.confirmSync = func(s *station, now time.Duration) {
				if !rules.mayWrite(s) {
					s.member.ConfirmSaved(0, s.member.GetLatest())
				} else if s.written.Level >= s.member.GetSaved().Level {
					confirmIfOnDisk(s, now)
				}
			}
		}},
		{name: "rule 2: stop at the threshold", expectedSplitDraws: rounds, breakRule: stopAtThreshold},
		{name: "rule 3: accept a level of another decision", expectedViolation: violationGoWithoutYes, breakRule: func(rules *variant) {
			rules.foreignLevel = 1
		}},
		{name: "rule 3: acknowledge arrival", expectedViolation: violationLevelGap, breakRule: func(rules *variant) {
			rules.prepareOperation = func(s *station, op operation, now time.Duration) time.Duration {
				if op >= opAdopt {
					s.highestReceived = max(s.highestReceived, protocol.Level(op-opAdopt))
				}
				return now
			}
			rules.advertise = func(s *station) protocol.Claim {
				if s.member.GetSaved().Vote == protocol.VoteYes && (s.restarted || s.member.IsClosed()) {
					return protocol.Claim{Kind: protocol.ClaimLevel, Level: s.highestReceived}
				}
				return s.member.GetClaim()
			}
		}},
		{name: "rule 4: send a timeout as NO", expectedViolation: violationFalseAllNoGo, breakRule: func(rules *variant) {
			rules.advertise = func(s *station) protocol.Claim {
				if outcome, _ := s.member.GetResult(); outcome == protocol.OutcomeNoGo || outcome == protocol.OutcomeAbstained {
					return protocol.Claim{Kind: protocol.ClaimVeto}
				}
				return s.member.GetClaim()
			}
		}},
		{name: "rule 5: release GO at the threshold", expectedSplitDraws: rounds, breakRule: func(rules *variant) {
			rules.getResult = func(s *station) (protocol.Outcome, protocol.Group) {
				if s.member.GetSaved().Level >= s.threshold && !s.member.IsClosed() {
					return protocol.OutcomeGo, protocol.GroupUncertain
				}
				return s.member.GetResult()
			}
		}},
		{name: "rule 6: report before the sync", expectedViolation: violationFlip, breakRule: func(rules *variant) {
			rules.getResult = func(s *station) (protocol.Outcome, protocol.Group) {
				member := s.member
				member.ConfirmSaved(0, s.member.GetLatest())
				return member.GetResult()
			}
		}},
		{name: "rule 7: report at once after a restart", expectedSplitDraws: 2, breakRule: func(rules *variant) {
			rules.prepareOperation = closeEarly(func(s *station, _ time.Duration) bool { return s.restarted })
		}},
		{name: "rule 7: vote again with an empty disk", expectedViolation: violationFalseAllNoGo, breakRule: func(rules *variant) {
			rules.restore = func(s *station) {
				if s.disk.Level == 0 && s.disk.Outcome == protocol.OutcomeNone {
					s.member, s.written, s.disk = protocol.NewMember(s.threshold, s.savedSchedule), protocol.Durable{}, protocol.Durable{}
				} else {
					s.member = protocol.RestoreMember(s.threshold, s.savedSchedule, s.disk)
				}
			}
		}},
		{name: "rule 8: close while levels are created", expectedSplitDraws: 2, breakRule: func(rules *variant) {
			rules.prepareOperation = closeEarly(func(*station, time.Duration) bool { return true })
		}},
		{name: "rule 9: cancel after a claim", expectedViolation: violationFalseAllNoGo, breakRule: func(rules *variant) {
			rules.cancel = forceCancel
		}},
		{name: "rule 9: cancel after a restart", expectedViolation: violationFalseAllNoGo, breakRule: func(rules *variant) {
			rules.cancel = func(s *station) {
				if s.restarted {
					forceCancel(s)
				}
			}
		}},
		{name: "rules 9 and 10: count a vote as level 0", expectedViolation: violationFalseAllNoGo, breakRule: func(rules *variant) {
			rules.advertise = func(s *station) protocol.Claim {
				if claim := s.member.GetClaim(); claim.Kind != protocol.ClaimVoted {
					return claim
				}
				return protocol.Claim{Kind: protocol.ClaimLevel}
			}
		}},
	})
}

func TestFaultFreeSearchRejectsStoppingAtThreshold(t *testing.T) {
	rules := newProductionRules()
	stopAtThreshold(rules)
	if nonGoCount, _ := countNonGoFinalStates(modelSize{members: 2, rounds: 2, relays: 1}, rules); nonGoCount == 0 {
		t.Error("every final state is all_go, although level K+1 cannot exist")
	}
}
