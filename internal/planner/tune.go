package planner

import (
	"os"
	"strconv"
	"strings"
)

// Tune is a temporary table of constants under calibration.
var Tune = map[string]float64{
	"halving": 0.3, "relayShare": 0.85, "memberShare": 0.8, "slackShare": 0.4,
	"cell": 16, "fade": 1.2, "finish": 0.92, "topology": -1, "interval": 0, "payload": 0.6, "slots": 1, "tower": 0.85,
}

func init() {
	for pair := range strings.SplitSeq(os.Getenv("TUNE"), ",") {
		if key, value, ok := strings.Cut(pair, "="); ok {
			Tune[key], _ = strconv.ParseFloat(value, 64)
		}
	}
}
