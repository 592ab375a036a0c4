// Package scada serves a control centre to IEC 60870-5-104 masters: commands that open catalogued actions, and points for their states and the alarms.
package scada

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	protocol "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"
	"golang.org/x/sync/semaphore"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// pointValue is the value of a state point or, with isAlarm, of an alarm's single point.
type pointValue struct {
	isAlarm, isValid bool
	number           int16
}

// Server is safe for concurrent use.
type Server struct {
	config    Config
	centre    *centre.Centre
	readClock func() time.Time
	logger    *slog.Logger
	// pointsByCommand and pointsByText are constant.
	pointsByCommand map[commandKey]*actionPoint
	pointsByText    map[string][]*statePoint
	tasks           sync.WaitGroup
	// sessions maps each *server.Session to its *session.
	sessions sync.Map

	mutex  sync.Mutex
	values map[asdu.IOA]pointValue
	// changed is closed and replaced at each change of values.
	changed chan struct{}
}

// New takes a valid config.
func New(config Config, served *centre.Centre, readClock func() time.Time, logger *slog.Logger) *Server {
	s := &Server{
		config: config, centre: served, readClock: readClock, logger: logger.With("component", "scada"),
		pointsByCommand: map[commandKey]*actionPoint{}, pointsByText: map[string][]*statePoint{}, values: map[asdu.IOA]pointValue{}, changed: make(chan struct{}),
	}
	for _, action := range config.Actions {
		point := &actionPoint{Action: action, server: s, text: feed.NormalizeAction(action.Action), turn: make(chan struct{}, 1)}
		point.endedIDs.Store(new([]decision.ID))
		s.pointsByCommand[action.getCommandKey()] = point
		if text := point.text; action.State != 0 {
			point.statePoint = &statePoint{action: point, wake: make(chan struct{}, 1)}
			s.pointsByText[text], s.values[asdu.IOA(action.State)] = append(s.pointsByText[text], point.statePoint), pointValue{}
		}
	}
	for _, address := range config.Alarms {
		s.values[asdu.IOA(address)] = pointValue{isAlarm: true}
	}
	return s
}

// Serve closes listener, and returns nil once ctx has ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.tasks.Wait()
	taskCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	handlers := server.NewMux()
	handlers.HandleFunc(asdu.C_IC_NA_1, s.route(queueSystemRequest((*session).answerInterrogation)))
	handlers.HandleFunc(asdu.C_TS_TA_1, s.route(queueSystemRequest((*session).answerTest)))
	handlers.Handle(server.HandlerFunc(s.route((*session).handleCommand)), asdu.C_SC_NA_1, asdu.C_DC_NA_1, asdu.C_SC_TA_1, asdu.C_DC_TA_1)
	log := newConnectionLog(s.logger)
	listener = &masterListener{listener, s, log, map[*Master]*semaphore.Weighted{}}
	outstation, err := server.New(handlers,
		server.WithCommonAddrs(asdu.CommonAddr(s.config.CommonAddress)), server.WithLogger(log),
		server.WithStateHandler(func(link *server.Session, state protocol.State, cause error) {
			s.handleState(taskCtx, link, state, cause)
		}))
	if err != nil {
		listener.Close()
		return err
	}
	defer outstation.Close()
	if files := s.config.TLS; files != nil {
		listener = tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return files.Load()
		}})
	}
	s.centre.SetEventObserver(s.observeEvents)
	for _, points := range s.pointsByText {
		for _, point := range points {
			s.tasks.Go(func() { point.followState(taskCtx) })
		}
	}
	s.tasks.Go(func() { s.searchStates(taskCtx) })
	s.tasks.Go(func() { s.followAlarms(taskCtx) })
	defer context.AfterFunc(ctx, func() { outstation.Close() })()
	if err := outstation.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve IEC 104: %w", err)
	}
	return nil
}

// findMaster returns nil for an address that is not listed.
func (s *Server) findMaster(remote net.Addr) *Master {
	from, _ := netip.ParseAddrPort(remote.String())
	for index, master := range s.config.Masters {
		if listed, _ := netip.ParseAddr(master.Address); listed.Unmap() == from.Addr().Unmap() {
			return &s.config.Masters[index]
		}
	}
	return nil
}

// handleState runs before the first request of link, on the same goroutine.
func (s *Server) handleState(ctx context.Context, link *server.Session, state protocol.State, cause error) {
	if state == protocol.StateDisconnected {
		s.sessions.Delete(link)
		s.logger.Info("a master has disconnected", "address", link.RemoteAddr(), "cause", cause)
		return
	}
	if _, isKnown := s.sessions.Load(link); !isKnown {
		added := newSession(ctx, s, link)
		s.sessions.Store(link, added)
		added.logger.Info("a master has connected", "address", link.RemoteAddr())
		s.tasks.Go(added.sendChanges)
	}
}

func (s *Server) route(handle func(*session, *asdu.ASDU)) func(*server.Session, *asdu.ASDU) {
	return func(link *server.Session, request *asdu.ASDU) {
		if found, isFound := s.sessions.Load(link); isFound {
			handle(found.(*session), request)
		}
	}
}

func (s *Server) observeEvents(events []decision.Event) {
	for index := range events {
		view := &events[index].View
		for _, point := range s.pointsByText[feed.NormalizeAction(view.Spec.Action)] {
			point.observeView(view)
		}
	}
}

func (s *Server) setValue(address asdu.IOA, value pointValue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.values[address] != value {
		s.values[address] = value
		close(s.changed)
		s.changed = make(chan struct{})
	}
}

// getValues also returns a channel that is closed at the next change.
func (s *Server) getValues() (map[asdu.IOA]pointValue, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.values), s.changed
}
