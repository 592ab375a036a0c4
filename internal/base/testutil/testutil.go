// Package testutil holds the test helpers that testify lacks. Each assertion ends the test on failure.
package testutil

import (
	"testing"
	"time"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// WaitUntil polls isMet, and requires it to return true within waitTimeout. Unlike require.Eventually it
// calls isMet on the test's goroutine, so isMet may contain assertions.
func WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// SkipIfShort begins each test that takes over about 0.5 s of CPU time or 1.5 s in all, so that go test -short ./... takes a minute on 2 cores.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}

// RequireKnownIssue marks a test as expected to fail. violation describes the broken promise that the test observed, or is
// nil if it observed none. The test passes while the bug exists and fails once it is gone. Set-up errors must fail the test
// in the usual way, so that they are not taken for the bug.
func RequireKnownIssue(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur: make this a regression test, and remove its row from docs/reference/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}
