package api

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// Limits that bound the server's memory.
const (
	maxConnections = 2048
	maxHeaderBytes = 16 << 10
	maxBodyBytes   = 32 << 10
	maxWaiters     = 1024
	maxExports     = 4
	// backendTimeout bounds one call of the Backend, including its disk sync.
	backendTimeout = 10 * time.Second
	readTimeout    = 10 * time.Second
)

// Config is what a server needs.
type Config struct {
	// CheckHistory, unless nil, fails if stored decisions with IDs from from to below before may be lost. A zero before is no limit.
	CheckHistory func(from, before decision.ID) error
	// CheckHistoryGap is the same for the decisions that were lost with a disk. It reads no disk, and its error may wrap
	// decision.ErrHistoryCheckPending. canWait means that the caller then repeats the call.
	CheckHistoryGap func(from, before decision.ID, canWait bool) error
	Backend         Backend
	Hub             *Hub
	// Station and Version are reported by the status operation.
	Station, Version string
	// Guard holds the tokens. It is required.
	Guard *access.Guard
	// Metrics, if set, is served at /metrics, behind the token.
	Metrics http.Handler
	// NameHistory, if set, supplies the names that stations had before the current fleet file.
	NameHistory NameHistory
	// GetDiskFault, if set, returns why the station cannot write, or nil.
	GetDiskFault func() error
	// GetStatus, if set, replaces Backend.GetStatus.
	GetStatus func(context.Context) (engine.Status, error)
	// OnConflictingResult, if set, is called for each result that contradicts the saved result or outcome.
	// Without a record, no alarm can be saved.
	OnConflictingResult func(hasRecord bool)
	Logger              *slog.Logger
}

type server struct {
	Config
	// centre is nil at a station.
	centre           *centre.Centre
	views            *viewConverter
	waiters, exports *semaphore.Weighted
	schemas          huma.Registry
	upgradedStreams  sync.WaitGroup
	// closed ends with Server.Close.
	closed context.Context
}

// Server is an http.Server whose Shutdown and Close also cover the event connections that have been upgraded.
type Server struct {
	*http.Server
	upgradedStreams      *sync.WaitGroup
	closeUpgradedStreams func()
}

// Shutdown waits for the requests in progress and for the event streams, which Hub.Close ends.
func (s *Server) Shutdown(ctx context.Context) error {
	if err := s.Server.Shutdown(ctx); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, s.closeUpgradedStreams)()
	s.upgradedStreams.Wait()
	return ctx.Err()
}

// Close closes every connection.
func (s *Server) Close() error {
	s.closeUpgradedStreams()
	return s.Server.Close()
}

// NewServer returns a server with its handler, limits and timeouts set. The caller may set TLSConfig,
// and calls Serve or ServeTLS.
func NewServer(config Config) (*Server, error) {
	if config.Guard == nil {
		return nil, errors.New("the API has no Guard")
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.GetStatus == nil {
		config.GetStatus = config.Backend.GetStatus
	}
	s := &server{Config: config, waiters: semaphore.NewWeighted(maxWaiters), exports: semaphore.NewWeighted(maxExports)}
	s.centre, _ = config.Backend.(*centre.Centre)
	s.views = &viewConverter{backend: config.Backend, history: config.NameHistory, centre: s.centre}
	result := &Server{upgradedStreams: &s.upgradedStreams}
	s.closed, result.closeUpgradedStreams = context.WithCancel(context.Background())
	connections := &connectionTable{limit: getConnectionLimit(), byConnection: map[net.Conn]*trackedConnection{}}
	// With HTTP/1 a stream is one TCP connection, so a stalled export cannot delay an execute.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	result.Server = &http.Server{
		Handler:        s.addPage(s.requireAuthorization(trackConnectionUse(s.newRouter()))),
		Protocols:      &protocols,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   client.MaxWait + 2*backendTimeout, // Streams replace it before each write.
		IdleTimeout:    2 * time.Minute,
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		ConnState:      connections.handleStateChange,
		ConnContext:    connections.addConnection,
	}
	return result, nil
}
