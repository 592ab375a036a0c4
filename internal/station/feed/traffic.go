package feed

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// trafficInterval is the time between reports with Traffic. In every report it would add 2 MB a month.
const trafficInterval = 5 * time.Minute

// Month is a calendar month in UTC, as 100 times the year plus the month.
type Month uint32

// GetMonth returns the month of at.
func GetMonth(at time.Time) Month {
	year, month, _ := at.UTC().Date()
	return Month(100*year + int(month))
}

// Traffic is what a station has sent and received in one month, with IP and UDP headers.
type Traffic struct {
	Month Month `json:"month"`
	// Bytes is indexed by fleet.UplinkID.
	Bytes [fleet.UplinkCount]uint64 `json:"bytes"`
}

func (t *Traffic) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &t.Month, math.MaxUint32)
	for index := range t.Bytes {
		codec.Unsigned(c, &t.Bytes[index], math.MaxInt64)
	}
}

// SetTraffic takes the station's count, which then travels in reports that are sent anyway.
func (s *Station) SetTraffic(traffic Traffic) { s.traffic = &traffic }

// getDueTraffic returns nil if the centre has a recent count.
func (s *sender) getDueTraffic(now clock.Now) *Traffic {
	if now.Mono < s.trafficDueAt {
		return nil
	}
	return s.station.traffic
}
