package config

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignedRangeWithMinusOneNeedsAPointThatRejectsAllOnes(t *testing.T) {
	describeBit := func(address, value Number) Condition {
		return Condition{Point: Point{DiscreteInput: &address, Value: &value}}
	}
	describeRange := func(address Number, minValue, maxValue Bound, isSigned bool) Condition {
		return Condition{Point: Point{InputRegister: &address}, Range: Range{Min: &minValue, Max: &maxValue}, IsSigned: isSigned}
	}
	maskedRegister := Condition{Point: Point{InputRegister: new(Number(5)), Value: new(Number(1))}, Mask: new(Number(1))}
	for index, test := range []struct {
		minValue  Bound
		ready     []Condition
		isRefused bool
	}{
		{-50, []Condition{describeBit(0, 1)}, true},
		{-50, []Condition{describeBit(0, 1), maskedRegister}, true},
		{0, []Condition{describeBit(0, 1)}, false},
		{-50, []Condition{maskedRegister}, false},
		{-50, []Condition{describeBit(0, 1), describeBit(1, 0)}, false},
		{-50, []Condition{describeBit(0, 1), describeRange(5, 0, 60000, false)}, false},
	} {
		meter := Modbus{Address: "127.0.0.1:502", Unit: new(Number(1)), RequestTimeout: time.Second, Ready: test.ready, Positions: map[string]Position{
			"dead": {Status: []Condition{describeRange(7, test.minValue, 50, true)}}, "live": {Status: []Condition{describeRange(7, 900, 2000, true)}},
		}}
		var problems problemList
		if meter.validate(&problems, "meter", time.Second); test.isRefused {
			require.Contains(t, fmt.Sprint(problems), "signed range as -1", "case %d", index)
		} else {
			require.Empty(t, problems, "case %d", index)
		}
	}
}
