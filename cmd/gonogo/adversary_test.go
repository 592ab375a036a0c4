//go:build !station

package main

import (
	"strings"
	"testing"
)

func TestAdversaryCommand(t *testing.T) {
	tests := []struct {
		arguments, expectedOutput string
		expectedCode              int
	}{
		{"adversary cut-after-vote --trials 10", "within the bound", 0},
		{"adversary cut-after-vote --trials 20 --protocol two-phase", "ABOVE THE BOUND", exitCodeFailure},
		{"adversary cut-midway --trials 5 --protocol two-phase --json", `"trials":5,"refused":0,"go":5,"splits":0`, 0},
		{"adversary hold-at-cutoff --trials 2 --execution fixed --json", `"execution":"fixed"`, 0},
		{"adversary --execution soon", `--execution "soon" is neither earliest nor fixed`, exitCodeFailure},
		{"adversary flood", `adversary "flood" is not one of cut-after-vote`, exitCodeFailure},
		{"adversary --rounds 9", "--rounds 9 is outside 10..5000", exitCodeFailure},
		{"adversary --protocol paxos", "expected gonogo, two-phase or textbook", exitCodeUsage},
		{"adversary cut-midway --real", "only in the simulator", exitCodeFailure},
		{"sim small --protocol two-phase --set duration=2s", "small with two-phase", 0},
	}
	for _, test := range tests {
		var output strings.Builder
		root := newRootCommand()
		root.SetArgs(strings.Fields(test.arguments))
		root.SetOut(&output)
		root.SetErr(&output)
		if code := executeRoot(t.Context(), root); code != test.expectedCode || !strings.Contains(output.String(), test.expectedOutput) {
			t.Errorf("%s: exit code %d, expected %d and %q in:\n%s", test.arguments, code, test.expectedCode, test.expectedOutput, &output)
		}
	}
}
