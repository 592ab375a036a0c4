//go:build station

package main

import "testing"

func TestStationBuildNamesTheBuildThatHasTheTestbed(t *testing.T) {
	for _, args := range [][]string{{"demo"}, {"sim", "storm", "--seed", "2"}, {"fleet", "up"}} {
		requireCommand(t, exitCodeFailure, "builds the full program", args...)
	}
}
