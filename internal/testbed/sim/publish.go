package sim

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// publishing is the signed revisions of a run. A revision is saved at once, and verified in no time.
type publishing struct {
	key fleet.SigningKey
	// initial is what an empty disk starts with. It is nil without EnablePublishing.
	initial *fleetsync.Snapshot
	// results maps an updateKey to the func that returns its result, so that all stations share one parsed revision.
	results sync.Map
}

type updateKey struct {
	base    *fleetsync.Snapshot
	content string
}

// fleetEngine is an Engine that takes signed revisions.
type fleetEngine interface {
	SetFleet(now clock.Now, f *fleet.Fleet, key fleet.PrivateKey) error
	FleetSync() *fleetsync.Node
}

// EnablePublishing signs the fleet with key, and makes every node trust it. It must precede Start.
func (s *Simulation) EnablePublishing(key fleet.SigningKey) error {
	s.publishing.key = key
	signed, err := s.signFleet(s.fleet)
	if err == nil {
		s.fleet = signed
		s.publishing.initial, err = fleetsync.NewSnapshot(signed, signed.ListSigners(), nil)
	}
	return err
}

func (s *Simulation) signFleet(f *fleet.Fleet) (*fleet.Fleet, error) {
	var content bytes.Buffer
	if err := fleet.Write(&content, f); err != nil {
		return nil, err
	}
	return fleet.Sign(content.Bytes(), s.publishing.key, []fleet.Signer{s.publishing.key.DeriveSigner()})
}

// Publish schedules the handing of a revision with the given stations to a node, usually a centre. A refusal ends the run.
func (s *Simulation) Publish(at time.Duration, node int, stations []fleet.Station) {
	s.Call(at, node, func(_ clock.Now, e Engine) {
		if err := s.stations[node].publishStations(stations); err != nil {
			s.stations[node].shard.err = err
		}
	})
}

func (st *station) publishStations(stations []fleet.Station) error {
	if !st.isRunning() {
		return errors.New("publish a revision: the node is not running")
	}
	next, err := st.getSnapshot().Fleet.Revise(stations)
	if err != nil {
		return err
	}
	if next, err = st.sim.signFleet(next); err != nil {
		return err
	}
	snapshot, err := st.getSnapshot().AcceptFile(next.GetSignedFile().Encode())
	if err != nil {
		return err
	}
	return st.setSnapshot(snapshot)
}

// GetSerial returns the serial number of the revision on a station's disk. It requires EnablePublishing.
func (s *Simulation) GetSerial(station int) fleet.Serial {
	return s.stations[station].getSnapshot().Fleet.GetSerial()
}

func (st *station) getSnapshot() *fleetsync.Snapshot {
	if st.disk.snapshot != nil {
		return st.disk.snapshot
	}
	return st.sim.publishing.initial
}

func (st *station) loadSnapshot(config *engine.Config) {
	if snapshot := st.getSnapshot(); snapshot != nil {
		config.Snapshot, config.Fleet = snapshot, snapshot.Fleet
	}
}

func (st *station) setSnapshot(snapshot *fleetsync.Snapshot) error {
	e, now := st.engine.(fleetEngine), st.readClock()
	err := e.SetFleet(now, snapshot.Fleet, st.sim.world.Stations[st.index].Key)
	if err == nil {
		st.disk.snapshot = snapshot
		e.FleetSync().SetSnapshot(now, snapshot)
	}
	return err
}

// applyFleetUpdate reports whether the engine has had input.
func (st *station) applyFleetUpdate(update *fleetsync.Update) bool {
	if update == nil {
		return false
	}
	apply, _ := st.sim.publishing.results.LoadOrStore(updateKey{update.Base, update.Content}, sync.OnceValues(update.Apply))
	snapshot, err := apply.(func() (*fleetsync.Snapshot, error))()
	if err != nil || st.setSnapshot(snapshot) != nil {
		st.engine.(fleetEngine).FleetSync().RefuseUpdate(st.readClock(), update)
	}
	return true
}
