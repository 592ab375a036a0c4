package family

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// regionalStationCount has several towers and relays, and simulates in seconds.
	regionalStationCount = 400
	// longRunStationCount keeps a scenario of several minutes as quick.
	longRunStationCount = 200
	// wiredShare of the fleets have wired relays, and firstWiredShare get them with their links.
	wiredShare, firstWiredShare = 0.5, 0.15
	kbit, mbit                  = fleet.Kbit, fleet.Mbit
)

// technology is the range of one kind of link.
type technology struct {
	class string
	// probability is that a fleet has such links, and maxShare is then their highest share.
	probability, maxShare float64
	delay                 span[time.Duration]
	rate                  span[fleet.BitRate]
}

// The first technology of a list takes the share that the others leave.
var (
	regionalTechnologies = []technology{
		{"cellular", 1, 1, span[time.Duration]{10 * time.Millisecond, 45 * time.Millisecond}, span[fleet.BitRate]{400 * kbit, 3 * mbit}},
		{"radio", 0.8, 0.6, span[time.Duration]{25 * time.Millisecond, 100 * time.Millisecond}, span[fleet.BitRate]{56 * kbit, 512 * kbit}},
		{"fibre", 0.3, 0.25, span[time.Duration]{time.Millisecond, 6 * time.Millisecond}, span[fleet.BitRate]{4 * mbit, 50 * mbit}},
	}
	// From a fibre ring to a geostationary satellite, and from a leased modem line to Fast Ethernet.
	anyDelay, anyRate   = span[time.Duration]{time.Millisecond, 320 * time.Millisecond}, span[fleet.BitRate]{9600, 100 * mbit}
	extremeTechnologies = []technology{{"a", 1, 1, anyDelay, anyRate}, {"b", 0.6, 0.9, anyDelay, anyRate}}
)

func roundRate(rate fleet.BitRate) fleet.BitRate { return max((rate+kbit/2)/kbit, 1) * kbit }

func (d *draft) drawLinkClass(kind technology) scenario.LinkClass {
	link := scenario.LinkClass{
		Class: kind.class, Delay: kind.delay.draw(d).Round(time.Millisecond), Rate: roundRate(kind.rate.draw(d)), SyncTime: scenario.DefaultSyncTime,
	}
	link.Jitter = scaleDuration(link.Delay, span[float64]{0.1, 3}.draw(d))
	return link
}

func (d *draft) drawLinks(technologies []technology) {
	remainingPercent := 100
	for index, kind := range technologies {
		if !d.drawChance(kind.probability) {
			continue
		}
		link := d.drawLinkClass(kind)
		if index > 0 {
			percent := 1 + d.random.IntN(int(100*kind.maxShare))
			link.Share, remainingPercent = float64(percent)/100, remainingPercent-percent
		}
		d.fleet.Links = append(d.fleet.Links, link)
	}
	d.fleet.Links[0].Share = float64(remainingPercent) / 100
	d.fleet.Queue = d.drawDuration(60*time.Millisecond, time.Second)
	if d.drawChance(firstWiredShare) {
		d.fleet.WiredRelays = 1 + d.random.IntN(3)
	}
}

// drawWiredRelays raises the share of fleets with wired relays from firstWiredShare to wiredShare. It has a random stream
// of its own, so the seeds that the journal and the tests name keep their links and load.
func (d *draft) drawWiredRelays(random *rand.Rand) {
	if d.fleet.WiredRelays == 0 && random.Float64() < (wiredShare-firstWiredShare)/(1-firstWiredShare) {
		d.fleet.WiredRelays = 1 + random.IntN(4)
	}
}

func drawRegionalFleet(d *draft) {
	f := &d.fleet
	f.Stations = cmp.Or(d.stationCount, regionalStationCount)
	f.Towers = max(f.Stations/span[int]{24, 70}.draw(d), 1)
	f.TowerRate = roundRate(fleet.BitRate(f.Stations/f.Towers) * span[fleet.BitRate]{50 * kbit, 250 * kbit}.draw(d))
	d.drawLinks(regionalTechnologies)
}

// drawFieldFleet puts a part of the first link class behind NAT, and gives each class its own disks.
func drawFieldFleet(d *draft) {
	drawRegionalFleet(d)
	links := d.fleet.Links
	behindNAT := links[0]
	behindNAT.Class += "-nat"
	behindNAT.NATTimeout = drawChoice(d, 30*time.Second, time.Minute, 3*time.Minute)
	behindNAT.Share, links[0].Share = links[0].Share/2, links[0].Share/2
	d.fleet.Links = append(d.fleet.Links, behindNAT)
	for index := range d.fleet.Links {
		d.fleet.Links[index].SyncTime = d.drawDuration(time.Millisecond, 120*time.Millisecond)
	}
}

func drawLongRunFleet(d *draft) {
	d.stationCount = cmp.Or(d.stationCount, longRunStationCount)
	drawRegionalFleet(d)
}

// drawLongQueueFleet allows for bufferbloat.
func drawLongQueueFleet(d *draft) {
	drawLongRunFleet(d)
	d.fleet.Queue = d.drawDuration(100*time.Millisecond, 2500*time.Millisecond)
}

func drawExtremeFleet(d *draft) {
	f := &d.fleet
	f.Stations = cmp.Or(d.stationCount, span[int]{2, 161}.draw(d))
	f.Towers = min(span[int]{1, 10}.draw(d), f.Stations)
	f.TowerRate = roundRate(span[fleet.BitRate]{100 * kbit, 100 * mbit}.draw(d))
	d.drawLinks(extremeTechnologies)
}

func drawLoss(d *draft) {
	d.network.Loss = d.drawFraction(0.02, 0.3)
	if d.drawChance(0.5) {
		d.network.Burst = d.drawDuration(20*time.Millisecond, 500*time.Millisecond)
	}
}

func drawLowLoss(d *draft) {
	drawLoss(d)
	d.network.Loss = drawChoice(d, 0, 0, 0.002, 0.006, 0.02)
}

func drawCleanLinks(d *draft) { d.network = scenario.Network{Loss: drawChoice(d, 0, 0.002, 0.006)} }

func drawDuplicates(d *draft) { d.network.Duplicate = drawChoice(d, 0, 0.01, 0.1) }
