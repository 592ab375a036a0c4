package report_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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
		require.Equal(t, len(expected), len(actual.([]any)), "length of "+path)
		for index, value := range expected {
			requireSubset(t, fmt.Sprint(path, ".", index), actual.([]any)[index], value)
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// Earlier releases wrote both files of each format. Each history has refusals, faults, and NO-GO without
// loss that would be a violation in the next format.
func TestEarlierHistoriesGiveTheirOriginalReports(t *testing.T) {
	for name, update := range map[string]func(expected map[string]any){
		// The history has no large group, and that release wrote a rate of no decision as 0.
		"format1": func(expected map[string]any) { expected["go_rate_large_groups"] = nil },
		// A kill's tally now includes the decisions that began before the station was ready again.
		"format2": func(expected map[string]any) {
			kill := expected["faults"].([]any)[0].(map[string]any)
			delete(kill, "eligible")
			delete(kill, "go")
		},
	} {
		var collector check.Collector
		collector.ReadFile("testdata/" + name + ".jsonl.zst")
		result, err := collector.Check(check.Options{})
		require.NoError(t, err)
		r := report.New(result)
		require.Equal(t, name == "format1", r.GoRateCeiling == nil, "absence of a ceiling")
		actual, _, _ := renderAll(t, r)
		content, err := os.ReadFile("testdata/" + name + ".json")
		require.NoError(t, err)
		var expected map[string]any
		require.NoError(t, json.Unmarshal(content, &expected))
		update(expected)
		requireSubset(t, name, actual, expected)
	}
}
