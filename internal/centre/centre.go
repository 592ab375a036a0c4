// Package centre is a control centre: it stores what all stations report, and opens, cancels and
// follows decisions by calling their members. A Centre is the backend of the node's API.
package centre

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// maxQueuedReports of each priority take under a second to store. Stations repeat the ones dropped.
	maxQueuedReports = 1024
	// maxQueuedRequests other than reports take under a second to answer.
	maxQueuedRequests = 1024
	// maxReportsPerSync bounds the time for which an alarm waits behind other reports.
	maxReportsPerSync = 128
	// startupNotificationsPerSecond spreads the handshakes of 2,000 stations over 4 s.
	startupNotificationsPerSecond = 500
	startupNotificationInterval   = 2 * time.Second
	pruneInterval                 = time.Hour
	// diskCheckInterval of a storm's reports takes a few megabytes.
	diskCheckInterval = time.Second
)

// Node is the daemon around a Centre. Its methods are safe for concurrent use.
type Node interface {
	GetFleet() *fleet.Fleet
	GetStatus(ctx context.Context) (engine.Status, error)
	Drain(ctx context.Context) error
	// UseRPC runs use with exclusive access to the node's endpoint, unless the node has stopped. It may return before use has run.
	UseRPC(use func(now clock.Now, endpoint *rpc.Endpoint))
	// RunActionCall starts a call of the node's engine, and returns it once it is done. The error is that of the call or of ctx.
	RunActionCall(ctx context.Context, start func(clock.Now, ActionEngine) *engine.Call) (*engine.Call, error)
	PublishEvents(events []decision.Event)
}

// Config is what a Centre starts from.
type Config struct {
	Self     fleet.StationID
	Node     Node
	Database *database.Database
	// Settings supplies MaxClockError, ConfirmTimeout and Retention.
	Settings engine.Settings
	// ReadClock returns the wall clock.
	ReadClock func() time.Time
	Logger    *slog.Logger
}

// Centre is safe for concurrent use.
type Centre struct {
	Node
	config             Config
	db                 *database.Database
	alarmReports       chan ReceivedReport
	otherReports       chan ReceivedReport
	requests           chan rpc.Event
	livenessRequests   chan rpc.Event
	keyedSpecs         chan *decision.Spec
	contacts           contactLog
	acknowledged       acknowledgedIDs
	catalogue          catalogue.Catalogue
	startedAt          time.Time
	reportCount        atomic.Uint64
	droppedReportCount atomic.Uint64
	ownAlarmRaisedAt   atomic.Pointer[time.Time]
	observeEvents      atomic.Pointer[func([]decision.Event)]

	groupCommit groupCommit

	namesMutex sync.Mutex
	// namedFleet is the last fleet whose names are in the database.
	namedFleet *fleet.Fleet

	mutex     sync.Mutex
	refreshes map[decision.ID]*refresh
}

// New returns a Centre, which stores no report until Run is called.
func New(config Config) *Centre {
	c := &Centre{
		Node: config.Node, config: config, db: config.Database, startedAt: config.ReadClock(),
		alarmReports: make(chan ReceivedReport, maxQueuedReports), otherReports: make(chan ReceivedReport, maxQueuedReports),
		requests:         make(chan rpc.Event, maxQueuedRequests),
		livenessRequests: make(chan rpc.Event, maxQueuedRequests),
		keyedSpecs:       make(chan *decision.Spec, maxQueuedRequests),
		refreshes:        map[decision.ID]*refresh{},
	}
	c.contacts.restoreSilence(c.db.GetStationAlarms())
	if err := c.db.ScanActions(c.catalogue.RestoreActions); err != nil {
		config.Logger.Error("cannot read the stored actions; the catalogue lacks those of silent stations", "error", err)
	}
	c.catalogue.SetRefills(c.GetFleet(), c.db.ListRefills())
	return c
}

// Run stores reports and maintains the database until ctx ends.
func (c *Centre) Run(ctx context.Context) {
	var maintenance sync.WaitGroup
	maintenance.Go(func() { c.fetchLackingSpecs(ctx) })
	maintenance.Go(func() { c.repeatTask(ctx, refreshTimeout, "expire refreshes", c.expireRefreshes) })
	maintenance.Go(func() { c.repeatTask(ctx, pruneInterval, "delete the history that is past retention", c.pruneHistory) })
	maintenance.Go(func() { c.greetStations(ctx) })
	maintenance.Go(func() { c.findAcknowledgedAlarms(ctx) })
	maintenance.Go(func() { c.serveRequests(ctx.Done()) })
	maintenance.Go(func() { c.serveLiveness(ctx) })
	maintenance.Go(func() { c.watchOverdue(ctx) })
	maintenance.Go(func() { c.reviewKeys(ctx) })
	maintenance.Go(func() { c.watchUnsaved(ctx) })
	maintenance.Go(func() { c.deliverResolutions(ctx) })
	maintenance.Go(func() { c.repeatTask(ctx, stationAlarmInterval, "save the stations' alarms", c.saveStationAlarms) })
	maintenance.Go(func() { c.repeatTask(ctx, diskCheckInterval, "use the disk", c.checkDisk) })
	maintenance.Go(func() { c.repeatTask(ctx, actionSaveInterval, "save the stations' actions", c.saveActions) })
	maintenance.Go(func() { c.indexMigratedHistory(ctx) })
	maintenance.Go(func() {
		for checks := rate.NewLimiter(rate.Every(pauseCheckInterval), 1); checks.Wait(ctx) == nil; {
			c.contacts.checkForPause()
		}
	})
	isFailing := false
	for reports := c.takeReports(ctx); reports != nil; reports = c.takeReports(ctx) {
		acknowledgements, events, err := SaveReports(c.db, c.config.ReadClock(), reports)
		if err != nil && !isFailing {
			c.config.Logger.Error("cannot store reports; stations keep them", "error", err)
		}
		if isFailing = err != nil; isFailing {
			c.droppedReportCount.Add(uint64(len(reports)))
			continue
		}
		c.reportCount.Add(uint64(len(reports)))
		// Such a report may have shown that the database is a replacement.
		if slices.ContainsFunc(acknowledgements, func(sent *feed.Acknowledgement) bool { return sent.MustResume }) && !c.catalogue.IsAwaitingGroup() {
			c.catalogue.SetRefills(c.GetFleet(), c.db.ListRefills())
		}
		for index, report := range reports {
			acknowledgements[index].NeedsEquipment = c.catalogue.ApplyUpdate(report.From, report.Equipment)
		}
		c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
			SendAcknowledgements(now, endpoint, reports, acknowledgements)
		})
		c.PublishEvents(events)
	}
	// A deferred call would keep a panic from ending the process.
	maintenance.Wait()
}

// greetStations tells each station that has not reported of the start, until it answers or counts as silent.
func (c *Centre) greetStations(ctx context.Context) {
	calls := rate.NewLimiter(startupNotificationsPerSecond, 1)
	for _, station := range c.GetFleet().Stations() {
		if !station.IsCentre && !c.contacts.hasRecentContact(station.ID) && calls.Wait(ctx) == nil {
			c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
				// If the endpoint is full, the station's next heartbeat finds the centre.
				_, _ = endpoint.Start(now, rpc.Call{Kind: rpc.KindCentreStart, Peers: []fleet.StationID{station.ID}, RetryInterval: startupNotificationInterval, Timeout: silenceTimeout})
			})
		}
	}
}

// repeatTask runs task once in each interval until ctx ends. Of a series of failures it logs the first.
func (c *Centre) repeatTask(ctx context.Context, interval time.Duration, name string, task func(context.Context) error) {
	isFailing := false
	for runs := rate.NewLimiter(rate.Every(interval), 1); runs.Wait(ctx) == nil; {
		err := task(ctx)
		if err != nil && !isFailing {
			c.config.Logger.Error("cannot "+name, "error", err)
		}
		isFailing = err != nil
	}
}

// takeReports waits for a report and returns those that are queued, alarms first, or nil once ctx has ended.
func (c *Centre) takeReports(ctx context.Context) (reports []ReceivedReport) {
	select {
	case report := <-c.alarmReports:
		reports = append(reports, report)
	case report := <-c.otherReports:
		reports = append(reports, report)
	case <-ctx.Done():
		return nil
	}
	for _, queue := range []chan ReceivedReport{c.alarmReports, c.otherReports} {
		for range min(len(queue), maxReportsPerSync-len(reports)) {
			reports = append(reports, <-queue)
		}
	}
	return reports
}

// SetEventObserver passes each later event to observe too, which must not block.
func (c *Centre) SetEventObserver(observe func([]decision.Event)) { c.observeEvents.Store(&observe) }

// PublishEvents is that of the Node, and informs the observer.
func (c *Centre) PublishEvents(events []decision.Event) {
	c.Node.PublishEvents(events)
	for index := range events {
		if spec := &events[index].View.Spec; events[index].Type == decision.EventProposed && spec.ID.HasKey() && spec.RetryOf.IsZero() {
			tryEnqueue(c.keyedSpecs, new(*spec))
		}
	}
	if observe := c.observeEvents.Load(); observe != nil {
		(*observe)(events)
	}
}

// updateDatabase saves a change that no report carries, and publishes its events.
func (c *Centre) updateDatabase(change func(*database.Transaction)) error {
	now := c.config.ReadClock()
	changes, err := c.db.Update(now, change)
	c.PublishEvents(listEvents(now, changes))
	return err
}

// editSummary returns when ctx ends, even if the disk is stalled. edit may then still run.
func (c *Centre) editSummary(ctx context.Context, id decision.ID, edit func(summary *database.Summary, now time.Time) error) error {
	return runUntilCancelled(ctx, func() error { return c.updateDatabase(func(t *database.Transaction) { t.EditSummary(id, edit) }) })
}

// GetStatus returns the node's status with the fleet's alarms. A centre needs no peer to be ready.
func (c *Centre) GetStatus(ctx context.Context) (engine.Status, error) {
	status, err := c.Node.GetStatus(ctx)
	if !status.Draining {
		status.NotReadyReason = c.findNotReadyReason()
		status.Ready = status.NotReadyReason == ""
	}
	status.OpenAlarms = c.db.GetAlarmCounts()
	return status, err
}
