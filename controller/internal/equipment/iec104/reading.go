package iec104

import (
	"fmt"
	"math"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// reading is the value of one information object.
type reading struct {
	// kind is empty for a type that no condition can name.
	kind    config.ObjectKind
	quality asdu.Quality
	// state is empty for a measured value, and for a double point between its states.
	state       config.OnOff
	measurement float64
	// isIndeterminate means that both contacts of a double point are closed, or that a measured value is not a number.
	isIndeterminate bool
}

// readings holds the values of one interrogation.
type readings map[config.ObjectAddress]reading

var (
	singleStates = map[bool]config.OnOff{false: config.Off, true: config.On}
	doubleStates = map[asdu.DoubleState]config.OnOff{asdu.DoubleOff: config.Off, asdu.DoubleOn: config.On}
)

func convertObject(object asdu.InformationObject) reading {
	switch o := object.(type) {
	case asdu.SinglePoint:
		return reading{kind: config.KindSinglePoint, quality: o.Quality, state: singleStates[o.Value]}
	case asdu.DoublePoint:
		return reading{kind: config.KindDoublePoint, quality: o.Quality, state: doubleStates[o.Value], isIndeterminate: o.Value == asdu.DoubleIndeterminate}
	case asdu.MeasuredNormalized:
		return reading{kind: config.KindNormalizedValue, quality: o.Quality, measurement: o.Value.Float64()}
	case asdu.MeasuredScaled:
		return reading{kind: config.KindScaledValue, quality: o.Quality, measurement: float64(o.Value)}
	case asdu.MeasuredFloat:
		measurement := float64(o.Value)
		return reading{kind: config.KindFloatValue, quality: o.Quality, measurement: measurement, isIndeterminate: math.IsNaN(measurement) || math.IsInf(measurement, 0)}
	default:
		return reading{}
	}
}

var qualityNames = []struct {
	flag asdu.Quality
	name string
}{
	{asdu.QualityInvalid, "invalid"}, {asdu.QualityNotTopical, "not topical"}, {asdu.QualitySubstituted, "substituted"},
	{asdu.QualityBlocked, "blocked"}, {asdu.QualityOverflow, "out of range"},
}

// checkQuality returns why the value of a point of conditions does not show the equipment as it is now, or nil.
func (r readings) checkQuality(conditions []config.ObjectCondition) error {
	for _, condition := range conditions {
		object := condition.GetObject()
		value, isFound := r[object.Address]
		switch {
		case !isFound:
			return fmt.Errorf("the interrogation has no %v", object)
		case value.kind != object.Kind:
			return fmt.Errorf("%v has another type at the outstation: %q", object, value.kind)
		case value.isIndeterminate:
			return fmt.Errorf("%v is indeterminate", object)
		}
		for _, quality := range qualityNames {
			if value.quality.Has(quality.flag) {
				return fmt.Errorf("%v is %s", object, quality.name)
			}
		}
	}
	return nil
}

// checkConditions describes the first condition that does not hold. It must follow checkQuality.
func (r readings) checkConditions(conditions []config.ObjectCondition) error {
	for _, condition := range conditions {
		object := condition.GetObject()
		switch value := r[object.Address]; {
		case condition.IsMetBy(value.state, value.measurement):
		case value.state != "":
			return fmt.Errorf("%v is %s", object, value.state)
		case object.Kind == config.KindDoublePoint:
			return fmt.Errorf("%v is intermediate", object)
		default:
			return fmt.Errorf("%v is %.6g", object, value.measurement)
		}
	}
	return nil
}
