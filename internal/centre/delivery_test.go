package centre

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	stationID, partnerID, centreID fleet.StationID = 1, 2, 3
	step                                           = 50 * time.Millisecond
)

var testStart = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func newTestFleet(t *testing.T) *fleet.Fleet {
	var rows []fleet.Station
	for id := stationID; id <= centreID; id++ {
		rows = append(rows, fleet.Station{
			ID: id, Name: fmt.Sprint("n", id), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(id)),
			PublicKey: fleet.PrivateKey{1: byte(id)}.DerivePublicKey(), Link: fleet.Link{Rate: fleet.Mbit, Delay: 20 * time.Millisecond},
			IsCentre: id == centreID, CanOperate: id == centreID,
		})
	}
	stations, err := fleet.New(rows)
	require.NoError(t, err)
	return stations
}

// deliveryTest joins one station's feed to a centre's database by a lossy link, in virtual time.
type deliveryTest struct {
	// Host is nil, since no call is made.
	feed.Host
	t         *testing.T
	random    *rand.Rand
	now       clock.Now
	loss      float64
	records   []decision.Record
	station   *feed.Station
	health    feed.Health
	fs        *vfs.MemFS
	freeBytes atomic.Uint64
	// db is nil while the centre is down.
	db *database.Database
	// toCentre and toStation are in flight. Each step delivers some, in any order.
	toCentre, toStation   [][]byte
	sentBytes             int
	stationRPC, centreRPC *rpc.Endpoint
	// dropsNameRequests keeps the centre from learning the station's name.
	dropsNameRequests bool
	// eventCounts counts the centre's events.
	eventCounts map[decision.EventType]int
}

// deliveryFS reports the test's freeBytes, of 1 GB.
type deliveryFS struct {
	vfs.FS
	test *deliveryTest
}

func (f deliveryFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1e9, AvailBytes: f.test.freeBytes.Load()}, nil
}

func newDeliveryTest(t *testing.T, seed uint64, loss float64) *deliveryTest {
	d := &deliveryTest{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Now{Wall: testStart}, loss: loss, fs: vfs.NewCrashableMem()}
	d.eventCounts = map[decision.EventType]int{}
	d.restartStation()
	d.startCentre()
	t.Cleanup(d.stopCentre)
	return d
}

func (d *deliveryTest) GetHealth(clock.Now) feed.Health { return d.health }

func (*deliveryTest) GetDiskHistory(clock.Now) feed.DiskHistory { return feed.DiskHistory{} }

func (*deliveryTest) LoadCancelledActions(time.Time) ([]action.State, error) { return nil, nil }

func (*deliveryTest) DeclareDiskLost(clock.Now) {}

func compareRecordID(record decision.Record, id decision.ID) int {
	return bytes.Compare(record.Spec.ID[:], id[:])
}

// LoadRecords often has to be repeated, as with a real disk.
func (d *deliveryTest) LoadRecords(from decision.ID, limit int) ([]decision.Record, error) {
	if d.random.IntN(2) == 0 {
		return nil, decision.ErrPending
	}
	first, _ := slices.BinarySearchFunc(d.records, from, compareRecordID)
	return d.records[first:min(first+limit, len(d.records))], nil
}

func (d *deliveryTest) restartStation() {
	d.stationRPC = rpc.New(stationID, d.random)
	d.station = feed.NewStation(d.now, feed.Config{Self: stationID, Random: d.random, RPC: d.stationRPC}, d, newTestFleet(d.t))
	for index := range d.records {
		if !d.records[index].Finished {
			d.station.ObserveRecord(d.now, &d.records[index])
		}
	}
}

// narrowCentreLink gives the running station the least rate for its backlog, as in a large fleet.
func (d *deliveryTest) narrowCentreLink() {
	rows := slices.Clone(newTestFleet(d.t).Stations())
	rows[len(rows)-1].Link.Rate = fleet.Mbit / 32
	narrow, err := fleet.New(rows)
	require.NoError(d.t, err)
	d.station.SetFleet(d.now, narrow)
}

func (d *deliveryTest) startCentre() {
	var err error
	d.centreRPC = rpc.New(centreID, d.random)
	d.db, err = database.Open(database.Options{Directory: "centre", FS: deliveryFS{d.fs, d}})
	require.NoError(d.t, err)
}

// stopCentre keeps only what was synced.
func (d *deliveryTest) stopCentre() {
	if d.db != nil {
		d.fs = d.fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(d.t, d.db.Close())
		d.db = nil
	}
}

func (d *deliveryTest) saveRecord(record decision.Record) {
	if index, isStored := slices.BinarySearchFunc(d.records, record.Spec.ID, compareRecordID); isStored {
		d.records[index] = record
	} else {
		d.records = slices.Insert(d.records, index, record)
	}
	d.station.ObserveRecord(d.now, &record)
}

// newRecord returns a completed decision that was created age ago.
func (d *deliveryTest) newRecord(initiator fleet.StationID, age time.Duration) decision.Record {
	id := decision.NewID(d.now.Wall.Add(-age), initiator, [6]byte{byte(d.random.Uint32()), byte(d.random.Uint32()), byte(len(d.records))})
	return decision.Record{
		Spec:      decision.Spec{ID: id, Members: []fleet.StationID{stationID, partnerID}, Action: "open 7", Rounds: 50, Deadline: 20 * time.Second},
		Threshold: 7, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: 8, Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Reason: decision.ReasonThresholdReached, Execution: decision.ExecutionExecuted, Result: decision.ResultSwitched,
		VotedAt: id.CreatedAt().Add(time.Duration(d.random.IntN(1000)) * time.Millisecond), ResultAt: id.CreatedAt().Add(20 * time.Second),
		Switched: 0b11, Confirmation: decision.ConfirmationCompleted, Finished: true,
	}
}

func (d *deliveryTest) takeArrivals(inFlight *[][]byte) (arrived [][]byte) {
	*inFlight = slices.DeleteFunc(*inFlight, func(payload []byte) bool {
		isDue := d.random.IntN(2) == 0
		if isDue && d.random.Float64() >= d.loss {
			arrived = append(arrived, payload)
		}
		return isDue && d.random.IntN(50) > 0 // The rest are duplicated.
	})
	return arrived
}

func (d *deliveryTest) takePackets(endpoint *rpc.Endpoint) (payloads [][]byte) {
	for _, priority := range rpc.Priorities {
		for packet, found := endpoint.TakePacket(d.now, priority); found; packet, found = endpoint.TakePacket(d.now, priority) {
			payloads = append(payloads, packet.Payload)
		}
	}
	return payloads
}

func (d *deliveryTest) runFor(duration time.Duration) {
	for range duration / step {
		d.now = clock.Now{Mono: d.now.Mono + step, Wall: d.now.Wall.Add(step)}
		for _, payload := range d.takeArrivals(&d.toStation) {
			require.NoError(d.t, d.stationRPC.Receive(d.now, centreID, payload))
		}
		d.stationRPC.Advance(d.now)
		for event, found := d.stationRPC.TakeEvent(); found; event, found = d.stationRPC.TakeEvent() {
			d.station.HandleEvent(d.now, &event)
		}
		d.station.Advance(d.now)
		for _, payload := range d.takePackets(d.stationRPC) {
			d.toCentre, d.sentBytes = append(d.toCentre, payload), d.sentBytes+len(payload)
		}
		for _, payload := range d.takeArrivals(&d.toCentre) {
			if d.db != nil {
				d.receiveAtCentre(payload)
			}
		}
	}
}

func (d *deliveryTest) receiveAtCentre(payload []byte) {
	require.NoError(d.t, d.centreRPC.Receive(d.now, stationID, payload))
	for request, found := d.centreRPC.TakeEvent(); found; request, found = d.centreRPC.TakeEvent() {
		report, err := DecodeReport(&request)
		require.NoError(d.t, err)
		reports := []ReceivedReport{report}
		acknowledgements, events, err := SaveReports(d.db, d.now.Wall, reports)
		require.NoError(d.t, err)
		acknowledgements[0].NeedsName = acknowledgements[0].NeedsName && !d.dropsNameRequests
		SendAcknowledgements(d.now, d.centreRPC, reports, acknowledgements)
		for _, event := range events {
			d.eventCounts[event.Type]++
		}
	}
	d.toStation = append(d.toStation, d.takePackets(d.centreRPC)...)
}

func (d *deliveryTest) requireAllDelivered() {
	d.t.Helper()
	for index := range d.records {
		record := &d.records[index]
		summary, err := d.db.FindSummary(record.Spec.ID)
		if require.NoError(d.t, err); summary == nil {
			d.t.Fatalf("record %d of %d is not at the centre", index, len(d.records))
		}
		require.Equal(d.t, feed.NewRecordEntry(record, stationID).Own, summary.States[0], "member state")
		require.Equal(d.t, record.Confirmation, summary.Confirmation, "confirmation")
		if record.Spec.ID.Initiator() == stationID {
			require.Equal(d.t, &record.Spec, summary.Spec, "spec")
		}
	}
}

func TestEveryRecordArrivesDespiteRestartsOutagesAndLostDisks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDeliveryTest(t, seed, 0.3)
			backup := vfs.NewCrashableMem()
			for range 40 {
				switch choice := d.random.IntN(8); {
				case choice == 0:
					d.restartStation()
				case choice == 1:
					d.stopCentre()
				case choice == 2:
					backup = d.fs.CrashClone(vfs.CrashCloneCfg{})
				case choice == 3:
					d.stopCentre()
					d.fs = backup.CrashClone(vfs.CrashCloneCfg{})
				case d.db == nil:
					d.startCentre()
				}
				for range d.random.IntN(20) {
					d.saveRecord(d.newRecord(stationID+fleet.StationID(d.random.IntN(2)), time.Duration(d.random.Int64N(int64(time.Hour)))))
				}
				d.runFor(time.Duration(d.random.IntN(20)) * time.Second)
				// The wall clock passes the margin within which a restart sends everything again anyway.
				d.now.Wall = d.now.Wall.Add(time.Duration(d.random.IntN(2)) * 2 * time.Hour)
			}
			if d.db == nil {
				d.startCentre()
			}
			d.runFor(5 * time.Minute)
			d.requireAllDelivered()
		})
	}
}

func TestLateResultOfOldDecisionSurvivesRestart(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	completed := d.newRecord(stationID, 0)
	unconfirmed := completed
	unconfirmed.Confirmation, unconfirmed.Switched, unconfirmed.Finished = decision.ConfirmationUnconfirmed, 0b01, false
	d.saveRecord(unconfirmed)
	d.now.Wall = d.now.Wall.Add(10 * time.Hour)
	d.runFor(time.Minute)
	require.Equal(t, 1, d.db.GetAlarmCounts()[alarm.Unconfirmed], "open alarms")
	d.saveRecord(completed)
	d.restartStation()
	d.runFor(time.Minute)
	d.requireAllDelivered()
	require.Zero(t, d.db.GetAlarmCounts()[alarm.Unconfirmed], "open alarms")
}

func TestAlarmThatEndsBeforeItsDeliveryIsStillRaised(t *testing.T) {
	t.Parallel()
	for _, occurrence := range []decision.EventType{decision.EventUnsaved, decision.EventUnconfirmed} {
		for _, isCentreDown := range []bool{false, true} {
			d := newDeliveryTest(t, 1, 0.2)
			if d.runFor(5 * time.Second); isCentreDown {
				d.stopCentre()
			}
			completed := d.newRecord(stationID, 0)
			d.saveRecord(decision.Record{Spec: completed.Spec})
			view := decision.View{Spec: completed.Spec, Status: decision.StatusUnsaved}
			if occurrence == decision.EventUnconfirmed {
				view.Status, view.Confirmation, view.Unreported = decision.StatusGo, decision.ConfirmationUnconfirmed, []fleet.StationID{partnerID}
			}
			d.station.ObserveEvent(d.now, &decision.Event{Type: occurrence, View: view})
			if d.saveRecord(completed); isCentreDown {
				d.runFor(time.Minute)
				d.startCentre()
			}
			d.runFor(time.Minute)
			requireEndedAlarmDelivered(t, d, occurrence)
		}
	}
}

func requireEndedAlarmDelivered(t *testing.T, d *deliveryTest, occurrence decision.EventType) {
	t.Helper()
	d.requireAllDelivered()
	require.Equal(t, 1, d.eventCounts[occurrence], string(occurrence)+" events")
	require.Equal(t, alarm.Counts{}, d.db.GetAlarmCounts(), "open alarms")
}

func TestAlarmThatEndsDuringAnOutageSurvivesTheStationsRestart(t *testing.T) {
	t.Parallel()
	for _, occurrence := range []decision.EventType{decision.EventUnsaved, decision.EventUnconfirmed} {
		d := newDeliveryTest(t, 1, 0.2)
		d.runFor(5 * time.Second)
		d.stopCentre()
		completed := d.newRecord(stationID, 0)
		completed.WasUnsaved, completed.WasUnconfirmed = occurrence == decision.EventUnsaved, occurrence == decision.EventUnconfirmed
		d.saveRecord(completed)
		d.startCentre()
		for range 2 {
			d.restartStation()
			d.runFor(time.Minute)
			requireEndedAlarmDelivered(t, d, occurrence)
		}
	}
}

func TestAlarmDoesNotWaitForTheStationsDisk(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	record := d.newRecord(stationID, 0)
	record.Confirmation, record.Switched, record.Finished = decision.ConfirmationPending, 0b01, false
	d.saveRecord(record)
	record.Confirmation, record.Failed = decision.ConfirmationFailed, 0b10
	d.station.ObserveEvent(d.now, &decision.Event{Type: decision.EventFailed, View: decision.NewView(&record, stationID)})
	d.runFor(5 * time.Second)
	require.Equal(t, 1, d.eventCounts[decision.EventFailed], "failed events")
}

// Repeating a report for each lost acknowledgement would cost 1/0.8 times more than for lost reports alone.
func TestLostAcknowledgementSeldomRepeatsAFullReport(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	countBytes := func(loss float64) float64 {
		d := newDeliveryTest(t, 1, loss)
		for range 6000 {
			d.saveRecord(d.newRecord(partnerID, 0))
			d.runFor(200 * time.Millisecond)
		}
		d.runFor(time.Minute)
		d.requireAllDelivered()
		return float64(d.sentBytes)
	}
	if ratio := countBytes(0.2) / countBytes(0); ratio > 1.45 {
		t.Errorf("a loss of 20%% costs %.2f times the bytes, expected 1.25 to 1.45", ratio)
	}
}

func TestAlarmOvertakesBacklogThatExceedsTheOutbox(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	d.narrowCentreLink()
	d.runFor(5 * time.Second)
	d.stopCentre()
	for range 1000 {
		for range 6 {
			d.saveRecord(d.newRecord(partnerID, 0))
		}
		d.runFor(time.Second)
	}
	if perSecond := d.sentBytes / 1000; perSecond > 20 {
		t.Errorf("the station sent %d bytes a second to a centre that was down", perSecond)
	}
	d.startCentre()
	d.runFor(30 * time.Second)
	for count := 1; count <= 20; count++ {
		failed := d.newRecord(partnerID, 0)
		failed.Confirmation, failed.Switched, failed.Failed = decision.ConfirmationFailed, 0b01, 0b10
		d.saveRecord(failed)
		d.runFor(5 * time.Second)
		require.Equal(t, count, d.db.GetAlarmCounts()[alarm.Failed], "open alarms")
	}
	// The 1,904 oldest records have left the outbox, and are read from the disk last.
	last, err := d.db.FindSummary(d.records[1900].Spec.ID)
	require.NoError(t, err)
	require.Nil(t, last, "end of the backlog while the alarms arrived")
	d.runFor(10 * time.Minute)
	d.requireAllDelivered()
}

func TestNearlyFullDiskTakesOnlyAlarmsAndLosesNothing(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	d.freeBytes.Store(1e6)
	require.NoError(t, d.db.CheckSpace())
	d.runFor(10 * time.Second)
	for range 5000 {
		d.saveRecord(d.newRecord(stationID, 0))
		d.runFor(100 * time.Millisecond)
	}
	failed := d.newRecord(partnerID, 0)
	failed.Confirmation, failed.Switched, failed.Failed = decision.ConfirmationFailed, 0b01, 0b10
	d.saveRecord(failed)
	d.health.HasController = true
	d.runFor(5 * time.Second)
	stored, err := d.db.ListAll(database.Span{Limit: 2})
	require.NoError(t, err)
	require.Equal(t, []any{1, 1, true}, []any{len(stored), d.db.GetAlarmCounts()[alarm.Failed], d.db.ListStations()[stationID].Health.HasController}, "decisions, alarms and controller")

	d.now.Wall = d.now.Wall.Add(2 * time.Hour)
	d.runFor(time.Minute)
	d.restartStation()
	d.freeBytes.Store(1e8)
	require.NoError(t, d.db.CheckSpace())
	d.runFor(20 * time.Minute)
	d.requireAllDelivered()
}

func TestStormEntriesCostUnder25BytesEach(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.1)
	for range 2000 {
		d.saveRecord(d.newRecord(partnerID, 0))
		d.runFor(300 * time.Millisecond)
	}
	d.runFor(30 * time.Second)
	d.requireAllDelivered()
	if average := d.sentBytes / len(d.records); average >= 25 {
		t.Errorf("an entry cost %d bytes of payload, with repetitions", average)
	}
}

func TestChangeOfHealthArrivesWithin5Seconds(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	d.health.Version = "v1"
	for range 20 {
		d.health.HasController = !d.health.HasController
		d.runFor(5 * time.Second)
		expected := d.health
		expected.Revision = newTestFleet(t).GetRevision()
		require.Equal(t, expected, d.db.ListStations()[stationID].Health, "health")
	}
}

func TestFirstReportAfterARestartHasTheRealHealth(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	d.health.IsReady = true
	d.saveRecord(decision.Record{Spec: d.newRecord(stationID, 0).Spec})
	d.restartStation()
	d.station.Advance(d.now)
	require.NoError(t, d.centreRPC.Receive(d.now, stationID, d.takePackets(d.stationRPC)[0]))
	event, _ := d.centreRPC.TakeEvent()
	report, err := DecodeReport(&event)
	require.NoError(t, err)
	require.Equal(t, feed.Health{IsReady: true, Revision: newTestFleet(t).GetRevision()}, report.Health, "health")
}

func TestSpecIsSentAgainWhenItsDecisionEndsWhileTheCentreIsReplaced(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	completed := d.newRecord(stationID, 0)
	d.saveRecord(decision.Record{Spec: completed.Spec})
	d.runFor(10 * time.Second)
	d.stopCentre()
	d.fs = vfs.NewCrashableMem()
	d.saveRecord(completed)
	d.runFor(time.Minute)
	d.startCentre()
	d.runFor(time.Minute)
	d.requireAllDelivered()
}

func (d *deliveryTest) isStored(record *decision.Record) bool {
	summary, err := d.db.FindSummary(record.Spec.ID)
	require.NoError(d.t, err)
	return summary != nil
}

func TestUndeliveredRecordsOvertakeTheReplayAfterARestart(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 3 * time.Hour} {
		d := newDeliveryTest(t, 1, 0.2)
		d.runFor(time.Minute)
		for age := time.Hour; age > 2*time.Minute; age -= 300 * time.Millisecond {
			d.records = append(d.records, d.newRecord(partnerID, age))
		}
		newest, scheduled := d.newRecord(partnerID, 20*time.Second), d.newRecord(partnerID, 30*time.Minute)
		scheduled.Spec.Deadline = 30 * time.Minute
		d.saveRecord(newest)
		d.saveRecord(scheduled)
		d.now.Wall = d.now.Wall.Add(downtime)
		d.restartStation()
		d.runFor(15 * time.Second)
		require.Equal(t, []bool{true, true, false}, []bool{d.isStored(&newest), d.isStored(&scheduled), d.isStored(&d.records[5000])}, "arrival of the two records, and of the middle of the replay")
	}
}

func TestNewRecordOvertakesTheBacklogOfAnOutage(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	d.narrowCentreLink()
	d.runFor(5 * time.Second)
	d.stopCentre()
	for range 6000 {
		d.saveRecord(d.newRecord(partnerID, 0))
		d.runFor(step)
	}
	d.startCentre()
	d.runFor(time.Minute)
	newest := d.newRecord(partnerID, 0)
	d.saveRecord(newest)
	d.runFor(15 * time.Second)
	require.Equal(t, []bool{true, false}, []bool{d.isStored(&newest), d.isStored(&d.records[3000])}, "arrival of the new record, and of the middle of the backlog")
}
