package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputThatWouldBeDroppedIsRefused(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"api: 127.0.0.1:7480", "api:", "api: line 2 has no value"},
		{"api: 127.0.0.1:7480", `ca_file: ""`, "ca_file: line 2 has no value"},
		{"operate_timeout: 8s", "operate_timeout: 0s", "equipment.Q8.operate_timeout: line 22 is zero"},
		{"unit: 2", "unit: 2\n      request_timeout: 0ms", "request_timeout: line 26 is zero"},
		{"set: {Q8: open}", "set: {Q8: open}\n---\n---\nca_file: a", "one YAML document"},
	} {
		_, err := parse([]byte(strings.Replace(readShipped(t), test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected, test.replacement)
	}
}

func TestFloatValueMeetsTheBoundThatItWasRoundedFrom(t *testing.T) {
	for _, bound := range []Bound{0.1, 0.9} {
		condition := ObjectCondition{FloatValue: 1, Range: Range{Min: &bound, Max: &bound}}
		require.True(t, condition.IsMetBy("", float64(float32(bound))), bound)
		require.False(t, condition.IsMetBy("", float64(float32(bound+1e-6))), bound)
	}
}
