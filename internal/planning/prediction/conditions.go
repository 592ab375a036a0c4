package prediction

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// Conditions is what one station knows of the fleet's links now.
type Conditions struct {
	wire.Advert
	Placement *placement.Placement
	// AssumesPrimaryLinks means that a station on a slower backup link counts with its primary one, as if that returned in time.
	AssumesPrimaryLinks bool
	// HostGrowth is the share by which levels may soon take longer, since the wait for processors is rising.
	HostGrowth float64
}

// GetLoss returns the loss between two stations.
func (c *Conditions) GetLoss() scheduler.Loss {
	return scheduler.Loss{Probability: c.Loss, Fade: c.Fade}
}

// GetUsualCrossing returns the link and disk of a station that is like the others of its class.
func (c *Conditions) GetUsualCrossing(station *fleet.Station) Crossing {
	var class wire.ClassDelay
	if index := c.Placement.GetClass(station); index < len(c.Classes) {
		class = c.Classes[index]
	}
	crossing := c.newStationCrossing(station, class)
	crossing.IsWired = station.RelayOnly
	return crossing
}

// GetCrossing returns the link and disk of a station as they are now.
func (c *Conditions) GetCrossing(station *fleet.Station) Crossing {
	crossing, anomaly := c.GetUsualCrossing(station), c.GetAnomaly(station.ID)
	crossing.Delay, crossing.Sync = crossing.Delay+anomaly.Delay.Seconds(), crossing.Sync+anomaly.Sync.Seconds()
	return crossing
}

// GetUncongestedCrossing is GetCrossing without the delay of a cell that lacks capacity. A bound holds for
// the nominal capacity only, so what that queue costs is left to the predicted probability of GO.
func (c *Conditions) GetUncongestedCrossing(station *fleet.Station) Crossing {
	crossing := c.GetCrossing(station)
	for _, anomaly := range c.Anomalies {
		if anomaly.LostCapacity > 0 && c.Placement.FindAreaCell(anomaly.Station) == c.Placement.FindAreaCell(station.ID) {
			crossing.Delay -= min(anomaly.Delay, c.GetAnomaly(station.ID).Delay).Seconds()
		}
	}
	return crossing
}

// GetAnomaly combines the anomalies of a station and of its cell.
func (c *Conditions) GetAnomaly(station fleet.StationID) (sum wire.Anomaly) {
	if len(c.Anomalies) == 0 {
		return sum
	}
	cell := c.Placement.FindAreaCell(station)
	var summary wire.Anomaly
	isListed := false
	for _, anomaly := range c.Anomalies {
		switch isOfCell := cell != nil && anomaly.Station == cell.Relay.ID; {
		case anomaly.IsPath, anomaly.IsQuiet:
		case anomaly.IsSummary:
			if isOfCell {
				summary = anomaly
			}
		case anomaly.Station == station || anomaly.IsCellWide && isOfCell:
			isListed = isListed || !anomaly.IsCellWide && anomaly.Delay+anomaly.Sync > 0
			sum.Loss, sum.Fade = max(sum.Loss, anomaly.Loss), max(sum.Fade, anomaly.Fade)
			sum.Delay, sum.Sync, sum.LostCapacity = sum.Delay+anomaly.Delay, sum.Sync+anomaly.Sync, max(sum.LostCapacity, anomaly.LostCapacity)
			sum.IsReplaced, sum.IsUnreachable = sum.IsReplaced || anomaly.IsReplaced, sum.IsUnreachable || anomaly.IsUnreachable
		}
	}
	if summary.Station == station {
		summary.Delay = 0 // The delay of a relay's own link is cell-wide.
	}
	if !isListed {
		sum.Delay, sum.Sync = sum.Delay+summary.Delay, sum.Sync+summary.Sync
	}
	return sum
}

// MayBeQueueing reports whether the delay in the anomalies of a station may be a queue of its cell.
func (c *Conditions) MayBeQueueing(station fleet.StationID) bool {
	cell := c.Placement.FindAreaCell(station)
	return c.IsQueueing && (cell == nil || !slices.Contains(c.Anomalies, wire.Anomaly{Station: cell.Relay.ID, IsQuiet: true}))
}

// IsHostBusy reports whether the stations of the cell of station wait for processors.
func (c *Conditions) IsHostBusy(station fleet.StationID) bool {
	cell := c.Placement.FindAreaCell(station)
	return cell != nil && slices.ContainsFunc(c.Anomalies, func(a wire.Anomaly) bool { return a.IsCellWide && a.Station == cell.Relay.ID && a.Sync > 0 })
}

// HaveSameTower reports whether two stations share a tower or, if the fleet file names none, a cell. A cell node has the tower that it serves.
func (c *Conditions) HaveSameTower(a, b *fleet.Station) bool {
	if a.RelayOnly || b.RelayOnly {
		return c.Placement.HaveSameSite(a.ID, b.ID)
	}
	return a.Tower.Name == b.Tower.Name && (a.Tower.Name != "" || c.Placement.FindAreaCell(a.ID) == c.Placement.FindAreaCell(b.ID))
}

// GetPathDelay returns what a hop between two stations takes beyond their crossings, in the conditions of self. A path
// between two other towers counts as at least the slower of those from its tower to them. If the relay a
// is unreachable, that of another tower serves its member b, so their hop crosses the path too.
func (c *Conditions) GetPathDelay(self, a, b *fleet.Station) time.Duration {
	if len(c.Anomalies) == 0 || c.HaveSameTower(a, b) && !c.GetAnomaly(a.ID).IsUnreachable {
		return 0
	}
	return max(c.getTowerDelay(self, a), c.getTowerDelay(self, b), min(c.GetRemoteDelay(self, a), c.GetRemoteDelay(self, b)))
}

// GetRemoteDelay returns the delay of the slowest reported path from the tower of station to another than that of self.
func (c *Conditions) GetRemoteDelay(self, station *fleet.Station) (delay time.Duration) {
	if c.OmittedPaths.RemoteDelay > 0 && c.isPathOmitted(station) && !c.HaveSameTower(self, station) {
		delay = c.OmittedPaths.RemoteDelay
	}
	for _, anomaly := range c.Anomalies {
		if anomaly.RemoteDelay > delay && c.isPathTo(anomaly, station) && !c.HaveSameTower(self, station) {
			delay = anomaly.RemoteDelay
		}
	}
	return delay
}

func (c *Conditions) isPathOmitted(station *fleet.Station) bool {
	return c.OmittedPaths.Towers.Has(c.Placement.GetSiteID(station.ID))
}

// isPathTo reports whether anomaly is a path that ends at the tower of station.
func (c *Conditions) isPathTo(anomaly wire.Anomaly, station *fleet.Station) bool {
	if !anomaly.IsPath || c.Placement.FindAreaCell(station.ID) == nil {
		return false
	}
	cell := c.Placement.FindAreaCell(anomaly.Station)
	return anomaly.Station == 0 || cell != nil && c.HaveSameTower(cell.Relay, station)
}

// getTowerDelay returns the delay of the path from the tower of self to that of station. A wired relay's is in its class.
func (c *Conditions) getTowerDelay(self, station *fleet.Station) (delay time.Duration) {
	if c.HaveSameTower(self, station) {
		return 0
	}
	if c.OmittedPaths.Delay > 0 && c.isPathOmitted(station) {
		delay = c.OmittedPaths.Delay
	}
	for _, anomaly := range c.Anomalies {
		if c.isPathTo(anomaly, station) {
			delay = max(delay, anomaly.Delay)
		}
	}
	return delay
}

// GetCapacityShare returns the share of its nominal capacity that the cell of a station has. It is above zero.
func (c *Conditions) GetCapacityShare(station fleet.StationID) float64 {
	return max(1-c.GetAnomaly(station).LostCapacity, 1e-3)
}

// ChooseRelay returns the station that relays new decisions for a member.
func (c *Conditions) ChooseRelay(member *fleet.Station) *fleet.Station {
	cell := c.Placement.FindAreaCell(member.ID)
	if relay := c.findFieldRelay(member.ID); relay != nil && cell.IsWired() {
		return relay
	}
	if cell.SecondaryRelay != nil && c.GetAnomaly(cell.Relay.ID).IsReplaced {
		return cell.SecondaryRelay
	}
	return cell.Relay
}
