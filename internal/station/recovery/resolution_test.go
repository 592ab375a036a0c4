package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

func TestAlarmsAfterALateResultOrAResolution(t *testing.T) {
	for name, test := range map[string]struct {
		record   decision.Record
		expected alarm.Set
	}{
		"switched after missed":              {decision.Record{Missed: 0b01, Switched: 0b11}, alarm.Missed.If(true)},
		"unverified time after a resolution": {decision.Record{TimeUnverifiedBy: 0b01, Resolution: &decision.Resolution{Failed: 0b11}}, alarm.TimeUnverified.If(true)},
		"missed after manual failed":         {decision.Record{Missed: 0b01, Switched: 0b10, Resolution: &decision.Resolution{Failed: 0b01}}, 0},
		"late switch after manual failed":    {decision.Record{Missed: 0b10, Switched: 0b11, Resolution: &decision.Resolution{Failed: 0b10}}, alarm.Missed.If(true)},
		"late execution after manual failed": {decision.Record{Missed: 0b01, WasLate: true, Resolution: &decision.Resolution{Failed: 0b11}}, alarm.Missed.If(true)},
		"failed after missed and manual switched": {
			decision.Record{Missed: 0b01, Failed: 0b01, Resolution: &decision.Resolution{Switched: 0b11, KnownFailed: 0b01, KnownMissed: 0b01}}, alarm.Failed.If(true) | alarm.Missed.If(true),
		},
		"manual switched of disk format 3": {decision.Record{Missed: 0b01, Failed: 0b01, Resolution: &decision.Resolution{Switched: 0b11, KnownFailed: 0b01}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			test.record.Spec.Members = []fleet.StationID{1, 2}
			test.record.UpdateConfirmation(true)
			require.Equal(t, test.expected, lifecycle.GetAlarms(&test.record, 1), "alarms")
		})
	}
}
