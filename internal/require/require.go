// Package require holds the assertions that the tests of several packages share. Each one ends the test on failure.
package require

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// NoError requires err to be nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ErrorIs requires errors.Is(actual, expected). name identifies the call in the failure message.
func ErrorIs(t testing.TB, name string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s returned %v, expected %v", name, actual, expected)
	}
}

// ErrorContains requires an error whose message contains expected.
func ErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %.2000v, expected one that contains %q", err, expected)
	}
}

// Near requires actual to be within tolerance of expected.
func Near(t testing.TB, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Fatalf("%s is %g, expected %g +/- %g", name, actual, expected, tolerance)
	}
}

// Equal requires actual and expected to be deeply equal. name identifies actual in the failure message.
func Equal[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %.2000s, expected %.2000s", name, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

// WaitUntil polls isMet, and requires it to return true within waitTimeout.
func WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
