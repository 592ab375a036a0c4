package planner

import (
	"os"
	"strconv"
	"strings"
)

// Tune is a temporary table of constants under calibration.
var Tune = map[string]float64{
	"halving": 0.3, "relayShare": 1.1, "memberShare": 0.55, "slackShare": 0.4,
	"cell": 16, "fade": 1.1, "finish": 0.95, "spare": 0.03, "hold": 0.45, "holdGain": 4, "holdMax": 0.9, "reserve": 2.1, "reserveLoss": 4, "queue": 0.8, "topology": -1, "interval": 0, "lateGain": 3, "late": 1, "minPayload": 0.5, "slots": 0.7, "tower": 0.9, "own": 0.9, "gain": 1.5,
}

func init() {
	for pair := range strings.SplitSeq(os.Getenv("TUNE"), ",") {
		if key, value, ok := strings.Cut(pair, "="); ok {
			Tune[key], _ = strconv.ParseFloat(value, 64)
		}
	}
}
