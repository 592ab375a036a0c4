package daemon

import (
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api"
)

// httpServer is the API server with credentials that can be reloaded.
type httpServer struct {
	*api.Server
	config   *Config
	guard    *access.Guard
	listener net.Listener

	tokensMutex sync.Mutex
	// defaultTokens and namedTokens are the last valid content of api.token_file and api.tokens_file.
	defaultTokens, namedTokens []access.Token
}

// listenHTTP fills apiConfig.Guard with the tokens.
func listenHTTP(config *Config, certificate *apiCertificate, apiConfig api.Config) (_ *httpServer, err error) {
	s := &httpServer{config: config, guard: apiConfig.Guard}
	if err := errors.Join(s.reloadDefaultToken(), s.reloadNamedTokens(), certificate.reload()); err != nil {
		return nil, err
	}
	if s.Server, err = api.NewServer(apiConfig); err != nil {
		return nil, err
	}
	if config.API.EnablePprof {
		s.Handler = addPprof(s.Handler)
	}
	if s.listener, err = net.Listen("tcp", config.API.ListenAddress); err != nil {
		return nil, &fieldError{field: "api.listen_address", cause: err}
	}
	if certificate.served.Load() != nil {
		s.GetCertificate = certificate.served.Load
	}
	return s, nil
}

func (s *httpServer) getLocalAddress() netip.AddrPort {
	return s.listener.Addr().(*net.TCPAddr).AddrPort()
}

// reloadDefaultToken revokes a token whose file is absent, and then generates another, as a start does.
func (s *httpServer) reloadDefaultToken() error {
	secret, err := loadToken(s.config)
	if errors.Is(err, os.ErrNotExist) {
		s.replaceTokens(&s.defaultTokens, nil)
		if err := createTokenIfAbsent(s.config.GetTokenFile()); err != nil {
			return newFieldError("api.token_file", "is absent, so no default token is valid, and cannot be generated: %w", err)
		}
		secret, err = loadToken(s.config)
	}
	if err == nil {
		s.replaceTokens(&s.defaultTokens, []access.Token{access.NewDefaultToken(secret)})
	}
	return err
}

func (s *httpServer) reloadNamedTokens() error {
	named, err := loadNamedTokens(s.config)
	if err == nil {
		s.replaceTokens(&s.namedTokens, named)
	}
	return err
}

// replaceTokens sets target, which is defaultTokens or namedTokens, and puts both in force.
func (s *httpServer) replaceTokens(target *[]access.Token, tokens []access.Token) {
	s.tokensMutex.Lock()
	defer s.tokensMutex.Unlock()
	*target = tokens
	s.guard.SetTokens(slices.Concat(s.namedTokens, s.defaultTokens))
}

// addPprof serves profiles without a token, which go tool pprof cannot send. Config.validate
// confines it to loopback.
func addPprof(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	return mux
}

func registerRefusalMetrics(registry *prometheus.Registry, guard *access.Guard) {
	for code, count := range map[client.ErrorCode]*atomic.Uint64{client.CodeUnauthorized: &guard.UnauthorizedCount, client.CodeForbidden: &guard.ForbiddenCount} {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: metricPrefix + "api_refusals_total", Help: "API requests with no valid token, or without the scope.",
			ConstLabels: prometheus.Labels{"code": string(code)},
		}, func() float64 { return float64(count.Load()) }))
	}
}
