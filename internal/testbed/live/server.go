// Package live lets a person operate a running testbed: an HTTP server on loopback that applies
// faults, its client for the command line, and the control centre's page with controls for them.
package live

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

const (
	// controlFileName is the file in the testbed's directory that holds an endpoint.
	controlFileName = "control.json"
	maxRequestBytes = 64 << 10
	requestTimeout  = 10 * time.Second
)

// endpoint is how a Client finds a Server.
type endpoint struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

// Options configure Start.
type Options struct {
	// Port is on 127.0.0.1. Zero selects a free one.
	Port uint16
	// RunsStations enables the page, the controllers, and the calls that concern stations. Without it
	// the server controls only the network.
	RunsStations bool
	// AutoVote makes every controller vote YES.
	AutoVote bool
	// Log receives one line for each event and fault. It must be safe for concurrent use.
	Log io.Writer
}

// Server controls one testbed.
type Server struct {
	testbed    *runner.Testbed
	options    Options
	url        string
	httpServer *http.Server
	// centre is nil unless options.RunsStations is set.
	centre  *runner.Station
	cancel  context.CancelFunc
	running sync.WaitGroup
	// stationMutex orders kills and restarts.
	stationMutex sync.Mutex
	isKilled     map[int]bool
	// restartedAt has the time.Time of the last restart by station name. It needs no stationMutex, which a restart holds for seconds.
	restartedAt sync.Map
}

// Start begins to serve, and connects a controller to each station if options.RunsStations is set.
func Start(testbed *runner.Testbed, options Options) (*Server, error) {
	centre, err := findCentre(testbed)
	if err != nil && options.RunsStations {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(options.Port)})
	if err != nil {
		return nil, err
	}
	s := &Server{testbed: testbed, options: options, centre: centre, url: "http://" + listener.Addr().String(), isKilled: map[int]bool{}}
	content, _ := json.Marshal(endpoint{s.url, testbed.GetToken()}) // Two strings always encode.
	if err := os.WriteFile(filepath.Join(testbed.GetDirectory(), controlFileName), content, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	s.httpServer = &http.Server{Handler: s.newHandler(), ReadTimeout: requestTimeout}
	s.running.Go(func() { _ = s.httpServer.Serve(listener) }) // It returns when Close is called.
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	if options.RunsStations {
		for _, station := range testbed.GetStations() {
			if !station.IsCentre() {
				s.running.Go(func() { s.runController(ctx, station) })
			}
		}
	}
	return s, nil
}

// GetPageURL returns the page's address. The token is in the fragment, which a browser never sends.
func (s *Server) GetPageURL() string { return s.url + "/#token=" + s.testbed.GetToken() }

// Close stops the server and the controllers.
func (s *Server) Close() {
	s.cancel()
	s.httpServer.Close()
	s.running.Wait()
	_ = os.Remove(filepath.Join(s.testbed.GetDirectory(), controlFileName))
}

func (s *Server) newHandler() http.Handler {
	routes := http.NewServeMux()
	addCall(s, routes, "add-fault", s.addFault)
	addCall(s, routes, "heal", s.heal)
	addCall(s, routes, "network", s.getNetworkStatus)
	addCall(s, routes, "kill", s.killStation)
	addCall(s, routes, "restart", s.restartStation)
	if s.options.RunsStations {
		s.addPageRoutes(routes)
	}
	return http.NewCrossOriginProtection().Handler(routes)
}

func writeError(writer http.ResponseWriter, status int, code client.ErrorCode, message string) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(client.Error{Code: code, Message: message}) // A failure means that the client has gone.
}

// addCall serves POST /testbed/name, with JSON in both directions and errors as the API has them. The token
// keeps out other users of the machine, and pages of other sites, even through DNS rebinding.
func addCall[Request, Response any](s *Server, routes *http.ServeMux, name string, call func(context.Context, Request) (Response, error)) {
	routes.HandleFunc("POST /testbed/"+name, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.testbed.GetToken())) != 1 {
			writeError(w, http.StatusUnauthorized, client.CodeUnauthorized, "the token is missing or wrong; open the full address that gonogo fleet up printed")
			return
		}
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			writeError(w, http.StatusBadRequest, client.CodeInvalid, "request body: "+err.Error())
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		response, err := call(ctx, request)
		if err != nil {
			writeError(w, http.StatusConflict, client.CodeConflict, err.Error())
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(response) // A failure means that the client has gone.
	})
}

// logf prints a line, and returns it without its time.
func (s *Server) logf(format string, args ...any) string {
	line := fmt.Sprintf(format, args...)
	fmt.Fprintf(s.options.Log, "%s  %s\n", time.Now().Format("15:04:05.000"), line)
	return line
}
