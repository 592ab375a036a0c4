package scada

import (
	"context"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/client"
)

// alarmInterval is that at which the centre updates the alarms about stations.
const alarmInterval = 500 * time.Millisecond

// followAlarms keeps the alarm points current until ctx ends. Off is valid only if the centre can lack no such alarm.
func (s *Server) followAlarms(ctx context.Context) {
	for len(s.config.Alarms) > 0 {
		gaps, fault := s.centre.FindAlarmGaps(), s.centre.GetDiskFault()
		counts := s.centre.Stations.CountOpenAlarms()
		for code, address := range s.config.Alarms {
			isValid := fault == nil && (counts[code] > 0 || gaps.Describe(client.AlarmType(code)) == "")
			s.setValue(asdu.IOA(address), pointValue{isAlarm: true, isValid: isValid, number: int16(min(counts[code], 1))})
		}
		if sleep(ctx, alarmInterval) != nil {
			return
		}
	}
}
