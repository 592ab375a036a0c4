// Package require holds the assertions that the tests of several packages share. Each one ends the test on failure.
package require

import (
	"fmt"
	"reflect"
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
