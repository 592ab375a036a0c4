package config

import (
	"fmt"
	"math"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// Bound is one end of a Range.
type Bound float64

// UnmarshalYAML reads leading zeros as decimal, as Number does.
func (b *Bound) UnmarshalYAML(node *yaml.Node) error {
	value, err := strconv.ParseFloat(node.Value, 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return fmt.Errorf("line %d: expected a decimal number, got %q", node.Line, node.Value)
	}
	*b = Bound(value)
	return nil
}

// Range is the measured values from Min to Max, both included. A nil bound is unlimited.
type Range struct {
	Min *Bound `yaml:"min"`
	Max *Bound `yaml:"max"`
}

func (r Range) hasBound() bool { return r.Min != nil || r.Max != nil }

func (r Range) getInterval() interval {
	bounds := interval{math.Inf(-1), math.Inf(1)}
	if r.Min != nil {
		bounds.low = float64(*r.Min)
	}
	if r.Max != nil {
		bounds.high = float64(*r.Max)
	}
	return bounds
}

// validate refuses a range that no value of the point meets, and a bound outside those values, which is probably in another unit.
func (r Range) validate(problems *problemList, key string, values interval) {
	bounds := r.getInterval()
	problems.require(bounds.low <= bounds.high, key, "min %v is above max %v", bounds.low, bounds.high)
	for _, bound := range []*Bound{r.Min, r.Max} {
		if bound != nil {
			problems.require(values.contains(float64(*bound)), key, "the bound %v is outside the point's values, %v to %v", *bound, values.low, values.high)
		}
	}
}

// interval is the numbers from low to high, both included.
type interval struct{ low, high float64 }

func (i interval) contains(value float64) bool { return i.low <= value && value <= i.high }

func (i interval) overlaps(other interval) bool { return i.low <= other.high && other.low <= i.high }
