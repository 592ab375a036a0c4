package report_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// requireSubset requires actual to have every key of expected, at any depth, with the same value.
func requireSubset(t *testing.T, path string, actual, expected any) {
	t.Helper()
	switch expected := expected.(type) {
	case map[string]any:
		for key, value := range expected {
			requireSubset(t, path+"."+key, actual.(map[string]any)[key], value)
		}
	case []any:
		require.Equal(t, "length of "+path, len(actual.([]any)), len(expected))
		for index, value := range expected {
			requireSubset(t, fmt.Sprint(path, ".", index), actual.([]any)[index], value)
		}
	default:
		require.Equal(t, path, actual, expected)
	}
}

// The first release wrote both files. The history has refusals, faults, and NO-GO without loss, which
// would be a violation in format 2.
func TestFormat1HistoryGivesItsOriginalReport(t *testing.T) {
	var collector check.Collector
	collector.ReadFile("testdata/format1.jsonl.zst")
	result, err := collector.Check(check.Options{})
	require.NoError(t, err)
	r := report.New(result)
	require.Equal(t, "ceiling", r.GoRateCeiling, nil)
	actual, _, _ := renderAll(t, r)
	content, err := os.ReadFile("testdata/format1.json")
	require.NoError(t, err)
	var expected map[string]any
	require.NoError(t, json.Unmarshal(content, &expected))
	// The history has no large group, and that release wrote a rate of no decision as 0.
	expected["go_rate_large_groups"] = nil
	requireSubset(t, "report", actual, expected)
}
