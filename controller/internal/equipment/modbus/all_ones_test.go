package modbus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// These are the values of a gateway that reports a dead meter as all ones.
func TestKnownIssueAllOnesWithAReadyBitCountAsMinusOne(t *testing.T) {
	device, _ := startListener(t)
	meter := device.Driver.(*driver)
	ready := config.Condition{Point: config.Point{DiscreteInput: new(config.Number(0)), Value: new(config.Number(1))}}
	dead := config.Condition{Point: config.Point{InputRegister: new(config.Number(7))}, Range: config.Range{Min: new(config.Bound(-50)), Max: new(config.Bound(50))}, IsSigned: true}
	meter.settings.Ready = []config.Condition{ready}
	values := readings{ready.GetLocation(): 1, dead.GetLocation(): config.AllOnes}
	require.True(t, values.meetsCondition(dead) && meter.checkAlive([]config.Condition{dead}, values) == nil, "the known issue is fixed: invert this test, and remove its entry")
}
