package live

import (
	"context"
	_ "embed"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/page"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

//go:embed extension.js
var extension []byte

// findCentre returns the testbed's first control centre.
func findCentre(testbed *runner.Testbed) (*runner.Station, error) {
	index := slices.IndexFunc(testbed.GetStations(), (*runner.Station).IsCentre)
	if index < 0 {
		return nil, errors.New("the page needs a fleet with a control centre")
	}
	return testbed.GetStations()[index], nil
}

// addPageRoutes serves the centre's page with the fault controls, and passes its API calls to the
// centre. So the controls keep working while the centre is down.
func (s *Server) addPageRoutes(routes *http.ServeMux) {
	page.AddRoutes(routes)
	routes.HandleFunc("GET "+page.ExtensionPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		_, _ = writer.Write(extension) // A failure means that the client has gone.
	})
	centreAPI := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: s.centre.APIAddress.String()})
		},
		// The default transport would obey proxy variables in the environment.
		Transport:    &http.Transport{},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	}
	routes.Handle("/v1/", centreAPI)
	routes.Handle("/readyz", centreAPI)
	addCall(s, routes, "state", s.getPageState)
	addCall(s, routes, "vote", s.castVotes)
}

// pageState is what the page cannot learn from the centre.
type pageState struct {
	Centre   string        `json:"centre"`
	AutoVote bool          `json:"auto_vote"`
	Down     []string      `json:"down"`
	Network  NetworkStatus `json:"network"`
	// RestartedAt has the time of the last restart by station name.
	RestartedAt map[string]time.Time `json:"restarted_at"`
}

func (s *Server) getPageState(ctx context.Context, _ struct{}) (state pageState, err error) {
	state = pageState{Centre: s.centre.Name, AutoVote: s.options.AutoVote, Down: []string{}, RestartedAt: map[string]time.Time{}}
	for _, station := range s.testbed.GetStations() {
		if restartedAt, hasRestarted := s.restartedAt.Load(station.Name); hasRestarted {
			state.RestartedAt[station.Name] = restartedAt.(time.Time)
		}
		if !station.IsRunning() {
			state.Down = append(state.Down, station.Name)
		}
	}
	state.Network, err = s.getNetworkStatus(ctx, struct{}{})
	return state, err
}
