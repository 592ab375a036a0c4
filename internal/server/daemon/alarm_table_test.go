package daemon

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
)

func TestEveryAlarmHasAnAlertAnExplanationAndAnAPIValue(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../../docs/operating/alarms.md")
	require.NoError(t, err)
	var codes []string
	for index, definition := range alarm.ListDefinitions() {
		codes = append(codes, definition.Code)
		require.Contains(t, string(manual), "`"+definition.Code+"`")
		selector := `{alarm="` + definition.Code + `"}`
		if alarm.Type(index) < alarm.DecisionTypeCount {
			// Only a gauge of saved state outlasts a restart and ends with its cause.
			selector = "last_over_time(gonogo_open_alarms" + selector + "[1d]) > 0\n        labels: {severity: " + string(definition.Severity) + "}"
		}
		require.Contains(t, string(rules), selector)
	}
	field, _ := reflect.TypeFor[client.Alarm]().FieldByName("Type")
	require.Equal(t, strings.Join(codes, ","), field.Tag.Get("enum"))
}
