// Package knob reads the settings of an experiment from the environment.
package knob

import (
	"os"
	"strconv"
	"strings"
)

var values = func() map[string]float64 {
	m := map[string]float64{}
	for _, pair := range strings.Split(os.Getenv("K"), ",") {
		if name, value, ok := strings.Cut(pair, "="); ok {
			m[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return m
}()

// F returns a setting.
func F(name string, fallback float64) float64 {
	if value, ok := values[name]; ok {
		return value
	}
	return fallback
}

// B returns a flag.
func B(name string) bool { return values[name] != 0 }
