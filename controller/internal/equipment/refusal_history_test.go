package equipment

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatestPlanUsesAnUpperBoundOfTheShareOfRefusals(t *testing.T) {
	const requestTime = 1000
	answers := func(count int) string { return strings.Repeat(".", count) }
	for name, test := range map[string]struct {
		// responses has "x" for a refusal, "." for an answer and " " for an idle period.
		responses string
		expected  time.Duration
	}{
		"no refusal":                 {answers(6), 1000},
		"two refusals in one vote":   {".x...x..", 2483},
		"the same after old answers": {answers(32) + " .x...x..", 2483},
		"one refusal, many answers":  {"x" + answers(31), 1168},
		"one busy period":            {answers(6) + "xxxxxxxx" + answers(18), 1227},
		"one old refusal":            {"..x... " + answers(6), 1000},
		"frequent old refusals":      {".x..x..x. " + answers(6), 1939},
		"recovery":                   {".x..x..x. " + answers(32), 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			var connection modbusConnection
			for _, response := range test.responses {
				if response == ' ' {
					time.Sleep(2 * busyHistoryLifetime)
				} else {
					connection.refusals.recordResponse(response == 'x')
				}
			}
			require.InEpsilon(t, int(test.expected), int(connection.addRepeatTime(requestTime, true)), 0.02, name)
		})
	}
}
