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
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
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
	// maxUnansweredGreetings bounds the handshakes that are repeated. It covers a whole fleet of 2,000 stations.
	maxUnansweredGreetings = 2048
	pruneInterval          = time.Hour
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
	// Stations has the state, the alarms and the equipment of each station.
	Stations *StationMonitor
	// Alarms has the alarms about decisions.
	Alarms *DecisionAlarms

	config    Config
	db        *database.Database
	contacts  *contactLog
	writer    *writer
	caller    *caller
	refresher *refresher
	collector *collector
	copies    *resolutionCopies
	// keyedSpecs has the attempts that reviewKeys has yet to see.
	keyedSpecs    chan *decision.Spec
	observeEvents atomic.Pointer[func([]decision.Event)]

	awaitedSpecs awaitedSpecCache

	namesMutex sync.Mutex
	// namedFleet is the last fleet whose names are in the database.
	namedFleet *fleet.Fleet
}

// New returns a Centre, which stores no report until Run is called.
func New(config Config) *Centre {
	c := &Centre{Node: config.Node, config: config, db: config.Database, contacts: &contactLog{}, keyedSpecs: make(chan *decision.Spec, maxQueuedRequests)}
	c.contacts.restoreSilence(c.db.GetStationAlarms())
	c.writer = &writer{db: c.db, readClock: config.ReadClock, publishEvents: c.publishEvents, unsaved: map[decision.ID][]receivedReply{}}
	c.caller = &caller{node: config.Node, db: c.db, readClock: config.ReadClock, contacts: c.contacts, writer: c.writer}
	c.refresher = &refresher{caller: c.caller, refreshes: map[decision.ID]*refresh{}, requestedAt: map[decision.ID]time.Time{}}
	c.Alarms = &DecisionAlarms{db: c.db, readClock: config.ReadClock, writer: c.writer}
	c.Stations = &StationMonitor{node: config.Node, self: config.Self, db: c.db, readClock: config.ReadClock, contacts: c.contacts}
	if err := c.db.ScanActions(c.Stations.Catalogue.RestoreActions); err != nil {
		config.Logger.Error("cannot read the stored actions; the catalogue lacks those of silent stations", "error", err)
	}
	c.Stations.updateRefills()
	c.copies = &resolutionCopies{held: map[copyOrigin]*decision.Resolution{}, sentAt: map[copyKey]time.Time{}}
	c.collector = &collector{
		copies: c.copies,
		node:   config.Node, db: c.db, readClock: config.ReadClock, stations: c.Stations, logger: config.Logger, malformedLog: rate.Sometimes{Interval: time.Minute},
		alarmReports: make(chan ReceivedReport, maxQueuedReports), otherReports: make(chan ReceivedReport, maxQueuedReports),
		requests: make(chan rpc.Event, maxQueuedRequests), livenessRequests: make(chan livenessRequest, maxQueuedRequests),
	}
	return c
}

// Run stores reports and maintains the database until ctx ends.
func (c *Centre) Run(ctx context.Context) {
	var maintenance sync.WaitGroup
	for _, run := range []func(context.Context){c.greetStations, c.collector.serveRequests, c.collector.serveLiveness, c.watchOverdue, c.reviewKeys, c.indexMigratedHistory} {
		maintenance.Go(func() { run(ctx) })
	}
	repeat := func(interval time.Duration, name string, task func(context.Context) error) {
		maintenance.Go(func() { c.repeatTask(ctx, interval, name, task) })
	}
	listUnsaved := func(span database.Span) ([]*database.Summary, error) { return c.db.ListAlarmed(alarm.Unsaved, span) }
	repeat(specFetchInterval, "list the decisions with no spec", newSweep(maxSpecFetches, c.db.ListSpecLacking, c.fetchLackingSpec))
	repeat(unsavedCheckInterval, "check the unsaved alarms", newSweep(maxUnsavedChecks, listUnsaved, c.checkUnsaved))
	repeat(deliveryInterval, "deliver resolutions", newSweep(maxDeliveredDecisions, c.db.ListUndelivered, c.deliverResolution))
	repeat(deliveryInterval, "deliver the other centre's resolutions", c.deliverResolutionCopies)
	repeat(refreshTimeout, "expire refreshes", c.refresher.expireRefreshes)
	repeat(pruneInterval, "delete the history that is past retention", c.pruneHistory)
	repeat(stationAlarmInterval, "save the stations' alarms", c.Stations.saveStationAlarms)
	repeat(diskCheckInterval, "use the disk", c.checkDisk)
	repeat(actionSaveInterval, "save the stations' actions", c.Stations.saveActions)
	repeat(pauseCheckInterval, "greet the stations that their relay no longer lists", c.greetUnlistedStations)
	repeat(pauseCheckInterval, "check for a pause", c.contacts.checkForPause)
	c.collector.storeReports(ctx, c.publishEvents)
	// A deferred call would keep a panic from ending the process.
	maintenance.Wait()
}

// greetStations tells each station that has not reported of the start, until it answers or counts as silent.
// It ends at maxUnansweredGreetings, and the remaining stations find the centre with their next heartbeat.
func (c *Centre) greetStations(ctx context.Context) {
	var unanswered []fleet.StationID
	calls := rate.NewLimiter(startupNotificationsPerSecond, 1)
	for _, station := range c.GetFleet().Stations() {
		if len(unanswered) == maxUnansweredGreetings {
			if unanswered = slices.DeleteFunc(unanswered, c.contacts.takeReading().hasRecentContact); len(unanswered) == maxUnansweredGreetings {
				return
			}
		}
		if !station.IsCentre && !c.contacts.hasRecentContact(station.ID) && calls.Wait(ctx) == nil {
			unanswered = append(unanswered, station.ID)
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

// SetEventObserver passes each later event to observe too, which must not block.
func (c *Centre) SetEventObserver(observe func([]decision.Event)) { c.observeEvents.Store(&observe) }

// publishEvents informs the Node, reviewKeys and the observer.
func (c *Centre) publishEvents(events []decision.Event) {
	c.PublishEvents(events)
	c.queueKeyReviews(events)
	if observe := c.observeEvents.Load(); observe != nil {
		(*observe)(events)
	}
}

// GetStatus returns the node's status with the fleet's alarms, acknowledged or not. A centre needs no peer to be ready.
func (c *Centre) GetStatus(ctx context.Context) (engine.Status, error) {
	status, err := c.Node.GetStatus(ctx)
	if !status.Draining {
		status.NotReadyReason = c.Stations.findNotReadyReason()
		status.Ready = status.NotReadyReason == ""
	}
	_, status.OpenAlarms = c.db.CountIncidents()
	return status, err
}
