package planner

import (
	"os"
	"strconv"
	"strings"
)

// Tune is a temporary table of constants under calibration.
var Tune = map[string]float64{
	"halving": 0.3, "relayShare": 1.1, "memberShare": 0.55, "slackShare": 0.4,
	"cell": 20, "late": 1, "ride": 1, "failover": 1.5, "fade": 1.1, "finish": 0.95, "spare": 0.03, "reserve": 1.5, "entry": 1.1, "measured": 0.85, "queue": 0.8, "topology": -1, "interval": 0, "lateGain": 3, "minPayload": 0.5, "slots": 0.7, "tower": 0.9, "own": 0.9, "gain": 1.5,
}

func init() {
	for pair := range strings.SplitSeq(os.Getenv("TUNE"), ",") {
		if key, value, ok := strings.Cut(pair, "="); ok {
			Tune[key], _ = strconv.ParseFloat(value, 64)
		}
	}
}
