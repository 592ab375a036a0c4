//go:build !station

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelham-grid/gonogo/internal/testbed/history/historytest"
)

func TestCheckCommand(t *testing.T) {
	directory := t.TempDir()
	flags := reportFlags{historyPath: filepath.Join(directory, "history.jsonl.gz"), reportPath: filepath.Join(directory, "recorded.json")}
	recorded, err := flags.startRecording()
	if err != nil {
		t.Fatal(err)
	}
	historytest.AppendStorm(recorded, 120, 200)
	var summary bytes.Buffer
	if err := recorded.finish(&summary); err != nil {
		t.Fatal(err)
	}
	checkedPath := filepath.Join(directory, "checked.json")
	for _, test := range []struct {
		arguments []string
		exitCode  int
		expected  string
	}{
		{[]string{flags.historyPath, "--report", checkedPath}, 0, summary.String()},
		{[]string{flags.historyPath, flags.historyPath}, 1, "duplicate_part"},
		{[]string{flags.historyPath, filepath.Join(directory, "absent")}, 1, "unreadable_part"},
		{[]string{flags.reportPath}, 1, "not a history entry"},
		{[]string{flags.historyPath, "--html", flags.historyPath}, 1, "is also another input"},
		{nil, 2, "at least 1 arg"},
	} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(&output)
		root.SetArgs(append([]string{"check"}, test.arguments...))
		if code := executeRoot(t.Context(), root); code != test.exitCode || !strings.Contains(output.String(), test.expected) {
			t.Errorf("check %v: exit code %d and output %q, expected %d and %q", test.arguments, code, &output, test.exitCode, test.expected)
		}
	}
	fromMemory, _ := os.ReadFile(flags.reportPath)
	fromFile, err := os.ReadFile(checkedPath)
	if err != nil || !bytes.Equal(fromMemory, fromFile) {
		t.Errorf("the report from the file differs from the one computed in memory (error: %v)", err)
	}
}
