package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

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
	centre                          *centre.Centre
	views                           *viewConverter
	waiters, exports, largeRequests *semaphore.Weighted
	// turnsByGrant maps each *access.Grant in use to its tokenTurns.
	turnsByGrant    sync.Map
	schemas         huma.Registry
	upgradedStreams sync.WaitGroup
	// closed ends with Server.Close.
	closed context.Context
}

// Server is an http.Server whose Shutdown and Close also cover the event connections that have been upgraded.
type Server struct {
	*http.Server
	// GetCertificate, if set before Serve, makes the server use TLS.
	GetCertificate func() *tls.Certificate

	connections          *connectionTable
	handshakes           handshakeGate
	upgradedStreams      *sync.WaitGroup
	closeUpgradedStreams func()
}

// Serve accepts connections on listener, within the server's limits.
func (s *Server) Serve(listener net.Listener) error {
	listener = trackingListener{listener, s.connections}
	if s.GetCertificate != nil {
		listener = tls.NewListener(listener, &tls.Config{
			GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				getTrackedConnection(hello.Conn).addPendingBytes(-usualClientHelloBytes)
				s.handshakes.waitForTurn()
				return nil, nil
			},
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.GetCertificate(), nil },
		})
	}
	return s.Server.Serve(listener)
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

// NewServer returns a server with its handler, limits and timeouts set.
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
	s := &server{Config: config, waiters: semaphore.NewWeighted(maxWaiters), exports: semaphore.NewWeighted(maxExports), largeRequests: semaphore.NewWeighted(maxLargeRequests)}
	s.centre, _ = config.Backend.(*centre.Centre)
	s.views = &viewConverter{backend: config.Backend, history: config.NameHistory, centre: s.centre}
	result := &Server{upgradedStreams: &s.upgradedStreams, connections: &connectionTable{limit: getConnectionLimit()}}
	s.closed, result.closeUpgradedStreams = context.WithCancel(context.Background())
	// With HTTP/1 a stream is one TCP connection, so a stalled export cannot delay an execute.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	result.Server = &http.Server{
		Handler:        s.addPage(s.requireAuthorization(s.newRouter())),
		Protocols:      &protocols,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   client.MaxWait + 2*backendTimeout, // Streams replace it before each write.
		IdleTimeout:    2 * time.Minute,
		ErrorLog:       log.New(&limitedLog{logger: config.Logger, limiter: rate.NewLimiter(1, serverErrorBurst)}, "", 0),
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				getTrackedConnection(connection).setIdle()
			}
		},
		ConnContext: newConnectionContext,
	}
	return result, nil
}

// serverErrorBurst of net/http's errors are logged at once, and then one a second.
const serverErrorBurst = 20

// limitedLog takes net/http's errors, most of which any client can cause, such as a failed TLS handshake.
type limitedLog struct {
	logger        *slog.Logger
	limiter       *rate.Limiter
	unloggedCount atomic.Uint64
}

func (l *limitedLog) Write(line []byte) (int, error) {
	if l.limiter.Allow() {
		l.logger.Warn(strings.TrimSpace(string(line)), "unlogged_errors", l.unloggedCount.Swap(0))
	} else {
		l.unloggedCount.Add(1)
	}
	return len(line), nil
}
