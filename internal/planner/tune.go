package planner

import (
	"os"
	"strconv"
	"strings"
)

// Tune is a temporary table of constants under calibration.
var Tune = map[string]float64{
	"halving": 0.3, "relayShare": 1.1, "memberShare": 0.55, "slackShare": 0.4,
	"cell": 16, "fade": 1.2, "finish": 0.92, "topology": -1, "interval": 0, "payload": 0.6, "slots": 0.7, "tower": 0.9, "own": 0.9, "gain": 1.5,
}

func init() {
	for pair := range strings.SplitSeq(os.Getenv("TUNE"), ",") {
		if key, value, ok := strings.Cut(pair, "="); ok {
			Tune[key], _ = strconv.ParseFloat(value, 64)
		}
	}
}
