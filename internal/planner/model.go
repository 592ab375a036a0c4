package planner

import (
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// startupLevels is what the offer and the votes add to a run, in level times.
const startupLevels = 1

// contactBytes is a handshake and an offer, without the member list.
const contactBytes = 300

// model predicts the time per level of one group on one topology. Times are in seconds.
// journal/planner.md has the measurements that its coefficients were fitted to.
type model struct {
	topology Topology
	relays   []*fleet.Station
	// pathTime is the nominal time of a level along the slowest members' path.
	pathTime float64
	hopCount float64
	// edgeCount is the number of directed links that a level crosses, and nodeCount of stations.
	edgeCount, nodeCount float64
	// minInterval is the shortest frame interval that the stations' own links allow this group alone.
	minInterval float64
	// offerTime is what first contact adds to the offer: handshakes, and the relays' turns to each peer.
	offerTime float64
}

func newModel(topology Topology, members, relays []*fleet.Station) *model {
	m := &model{topology: topology, relays: relays, minInterval: link.MinInterval.Seconds()}
	getHop := func(a, b *fleet.Station) (seconds, hopCount float64) {
		if a.ID == b.ID {
			return 0, 0
		}
		return a.Link.GetHopTime(b.Link, link.FrameBytes).Seconds(), 1
	}
	var distinct []*fleet.Station
	// slowest holds, for each distinct relay, the hop time of its slowest member.
	var slowest, memberCounts []float64
	m.nodeCount = float64(len(members))
	for index, relay := range relays {
		at := slices.Index(distinct, relay)
		if at < 0 {
			at, distinct, slowest, memberCounts = len(distinct), append(distinct, relay), append(slowest, 0), append(memberCounts, 0)
			if !slices.Contains(members, relay) {
				m.nodeCount++
			}
		}
		seconds, hopCount := getHop(members[index], relay)
		slowest[at] = max(slowest[at], seconds)
		memberCounts[at] += hopCount
		m.edgeCount += 2 * hopCount
		m.minInterval = max(m.minInterval, 2*members[index].Link.GetSendTime(link.FrameBytes).Seconds())
	}
	m.edgeCount += float64(len(distinct) * (len(distinct) - 1))
	for a, relay := range distinct {
		// A relay sends one frame to each peer before it repeats any.
		burst := (memberCounts[a] + float64(len(distinct)-1)) * relay.Link.GetSendTime(link.FrameBytes).Seconds() / link.PacingShare
		m.minInterval = max(m.minInterval, burst)
		m.offerTime = max(m.offerTime, burst*float64(contactBytes+4*len(members))/link.FrameBytes)
		for b, other := range distinct[:a+1] {
			between, hopCount := getHop(relay, other)
			if pathTime := slowest[a] + between + slowest[b]; pathTime > m.pathTime {
				m.pathTime, m.hopCount = pathTime, min(memberCounts[a], 1)+hopCount+min(memberCounts[b], 1)
			}
		}
	}
	if topology != TopologyWired { // Stations connect to their wired relays at start.
		m.offerTime += 2 * m.pathTime
	}
	if !topology.isShared() {
		// Frames that carry one decision go out in a burst, and the acknowledgements follow in another.
		m.pathTime += 0.6 * (m.minInterval - link.MinInterval.Seconds())
	}
	return m
}

// fadeRecoveryTime is the wait for the next frame after a fade.
const fadeRecoveryTime = 0.022

// syncTime is the allowance for one sync and the wakeups of a level.
const syncTime = 0.004

// getFixedTime returns the part of a level's time that no frame rate can reduce.
func (m *model) getFixedTime(network wire.Advert) float64 {
	// The measured ratio holds the mean jitter. A level waits for the largest of many draws.
	jitter := max(network.DelayRatio-1, 0.02) * min(0.2*math.Log(m.edgeCount), 0.7)
	fixed := m.pathTime*(max(network.DelayRatio, 1)+min(jitter, 0.2)) + syncTime
	if fade := network.Fade.Seconds(); fade > 0 {
		// A level waits for the longest of the fades that overlap it.
		fadingCount := m.nodeCount * (1 - math.Sqrt(1-network.Loss)) * (1 + m.pathTime/fade)
		fixed += (fade + fadeRecoveryTime) * math.Pow(math.Log1p(fadingCount), 1.4)
	}
	return fixed
}

// getSlotCount returns by how many frame intervals a level exceeds its fixed time: the wait for a
// frame at each hop, and the longest run of lost frames on any link.
func (m *model) getSlotCount(network wire.Advert) float64 {
	slots := 0.4 * m.hopCount
	if loss := min(network.Loss, 0.95); loss > 0 {
		lostSlots := math.Log1p(m.edgeCount*loss) / -math.Log(loss) * (1 + 0.3*m.hopCount)
		if network.Fade > 0 {
			lostSlots /= 2
		}
		slots += 0.7 * lostSlots
	}
	return slots
}

// getLevelTime returns the mean time per level at a frame interval.
func (m *model) getLevelTime(network wire.Advert, interval float64) float64 {
	return m.getFixedTime(network) + interval*m.getSlotCount(network)
}

// predictGo returns the probability of reaching a uniform threshold in 1..rounds within seconds.
// The number of levels reached is taken as normal, with the model's own error in its spread.
func predictGo(network wire.Advert, levelTime float64, rounds int, seconds float64) float64 {
	mean := seconds/levelTime - startupLevels
	if mean <= 0 {
		return 0
	}
	variation := 0.15 + network.Loss
	if network.Fade > 0 {
		variation += 0.2
	}
	deviation := math.Hypot(variation*math.Sqrt(mean+startupLevels), 0.03*mean)
	getShortfall := func(target float64) float64 {
		z := (target - mean) / deviation
		return deviation * (math.Exp(-z*z/2)/math.Sqrt(2*math.Pi) + z*math.Erfc(-z/math.Sqrt2)/2)
	}
	return min(max(1-(getShortfall(float64(rounds))-getShortfall(0))/float64(rounds), 0), 1)
}
