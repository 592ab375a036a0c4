package require

import "testing"

// KnownIssue marks a test as expected to fail. violation describes the broken promise that the test observed, or is nil
// if it observed none. The test passes while the bug exists and fails once it is gone. Set-up errors must fail the test
// in the usual way, so that they are not taken for the bug.
func KnownIssue(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur: make this a regression test, and remove its line from the known issues of README.md")
	}
	t.Logf("expected failure: %v", violation)
}
