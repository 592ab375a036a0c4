package timing

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatestLoadAllowsForBusyRefusals(t *testing.T) {
	answers := func(count int) string { return strings.Repeat(".", count) }
	for name, test := range map[string]struct {
		// responses has "x" for a refusal, "." for an answer and " " for an idle period.
		responses      string
		expectedFactor float64
	}{
		"no refusal":                 {answers(6), 1},
		"one refusal in one vote":    {"..x....", 1.333},
		"two refusals in one vote":   {".x...x..", 2.483},
		"the same after old answers": {answers(32) + " .x...x..", 2.483},
		"one refusal, many answers":  {"x" + answers(31), 1.065},
		"one busy period":            {answers(6) + "xxxxxxxx" + answers(18), 1.667},
		"one old refusal":            {"..x... " + answers(6), 1},
		"frequent old refusals":      {".x..x..x. " + answers(6), 1.939},
		"recovery":                   {".x..x..x. " + answers(32), 1},
		"refusals have just begun":   {answers(32) + strings.Repeat("x.", 8), 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			var history BusyHistory
			for _, response := range test.responses {
				if response == ' ' {
					time.Sleep(2 * busyHistoryLifetime)
				} else {
					history.RecordResponse(response == 'x')
				}
			}
			planned, worst := history.estimateLatestShares()
			require.InEpsilon(t, test.expectedFactor, getRepeatFactor(planned), 0.02, name)
			require.GreaterOrEqual(t, worst, planned, name)
		})
	}
}
