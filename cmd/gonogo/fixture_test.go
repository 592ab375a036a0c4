package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

// requireCommand runs a command line and returns its standard output, then its standard error.
// They must contain expectedText, in which a space also matches a run of white space.
func requireCommand(t *testing.T, expectedCode int, expectedText string, args ...string) string {
	t.Helper()
	return requireRootCommand(t, newRootCommand(), expectedCode, expectedText, args...)
}

func requireRootCommand(t *testing.T, root *cobra.Command, expectedCode int, expectedText string, args ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	root.SetArgs(args)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	code, output := executeRoot(ctx, root), stdout.String()+stderr.String()
	hasText := strings.Contains(output, expectedText) || strings.Contains(strings.Join(strings.Fields(output), " "), expectedText)
	if code != expectedCode || !hasText {
		t.Fatalf("%q: exit code %d, expected %d and %q in:\n%s", args, code, expectedCode, expectedText, output)
	}
	return output
}
