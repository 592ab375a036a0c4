package decimal_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
)

type settings struct {
	Name  string   `yaml:"name"`
	Names []string `yaml:"names"`
	Items []struct {
		Count int     `yaml:"count"`
		Risk  float64 `yaml:"risk"`
	} `yaml:"items"`
}

func TestYAMLThatWouldLoseAValueIsRefused(t *testing.T) {
	for content, message := range map[string]string{
		"name: a\n---\nnames: [b]\n":                "[3:1] expected one YAML document",
		"name: a\n...\nnames: [b]\n":                "expected one YAML document",
		"name: a\n---\n---\nnames: [b]\n":           "expected one YAML document",
		"name:\nnames: [b]\n":                       "name: has no value",
		"name: null\n":                              "name: has no value",
		"name: &empty ~\n":                          "name: has no value",
		"names:\n  - a\n  -\n":                      "a list item has no value",
		"items:\n  - {count: 1, risk: }\n":          "risk: has no value",
		"items:\n  - count: 1.5\n":                  "not a whole decimal number",
		"name: a\nname: b\n":                        "already defined",
		"names: " + strings.Repeat("[", 100) + "\n": "nesting",
	} {
		assert.ErrorContains(t, decimal.UnmarshalYAML([]byte(content), new(settings)), message, "%.40q", content)
	}
}

func TestYAMLWithMarkersCommentsAndAliasesReadsAsPlain(t *testing.T) {
	var expected settings
	require.NoError(t, decimal.UnmarshalYAML([]byte("name: '007'\nitems: [{count: 10, risk: 0.5}, {count: 10}]"), &expected))
	require.Equal(t, 10, expected.Items[1].Count)
	var actual settings
	require.NoError(t, decimal.UnmarshalYAML([]byte("%YAML 1.2\n---\n# a\nname: 007\nitems:\n  - count: &n 010 # b\n    risk: \"5e-1\"\n  - count: *n\n---\n# c\n"), &actual))
	require.Equal(t, expected, actual)
}

func formatItems(itemCount int) []byte {
	return []byte("items:\n  - {risk: &risk 0.01}\n" + strings.Repeat("  - {count: 1001, risk: *risk}\n", itemCount))
}

func measureAllocatedBytes(t *testing.T, content []byte) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, decimal.UnmarshalYAML(content, new(settings)))
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestYAMLAllocationsGrowLinearly(t *testing.T) {
	require.Less(t, measureAllocatedBytes(t, formatItems(800)), 6*measureAllocatedBytes(t, formatItems(200)))
}

func BenchmarkUnmarshalYAML(b *testing.B) {
	for _, itemCount := range []int{10, 1000, 10_000} {
		b.Run(fmt.Sprint(itemCount), func(b *testing.B) {
			content := formatItems(itemCount)
			for b.Loop() {
				require.NoError(b, decimal.UnmarshalYAML(content, new(settings)))
			}
		})
	}
}
