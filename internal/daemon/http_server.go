package daemon

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"

	"github.com/pelham-grid/gonogo/internal/api"
)

// httpServer is the API server with credentials that can be reloaded.
type httpServer struct {
	*http.Server
	config      *Config
	apiConfig   api.Config
	listener    net.Listener
	handler     atomic.Pointer[http.Handler]
	certificate atomic.Pointer[tls.Certificate]
}

// listenHTTP fills in apiConfig.Token.
func listenHTTP(config *Config, apiConfig api.Config) (*httpServer, error) {
	if err := createTokenIfAbsent(config.GetTokenFile()); err != nil {
		return nil, &fieldError{field: "api.token_file", cause: err}
	}
	s := &httpServer{config: config, apiConfig: apiConfig}
	if err := errors.Join(s.reloadToken(), s.reloadCertificate()); err != nil {
		return nil, err
	}
	s.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*s.handler.Load()).ServeHTTP(writer, request)
	})
	var err error
	if s.listener, err = net.Listen("tcp", config.API.ListenAddress); err != nil {
		return nil, &fieldError{field: "api.listen_address", cause: err}
	}
	if s.certificate.Load() != nil {
		s.listener = tls.NewListener(s.listener, &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate.Load(), nil },
		})
	}
	return s, nil
}

func (s *httpServer) getLocalAddress() netip.AddrPort {
	return s.listener.Addr().(*net.TCPAddr).AddrPort()
}

// reloadToken affects later requests only, so an open event stream continues.
func (s *httpServer) reloadToken() error {
	token, err := loadToken(s.config)
	if err != nil || token == s.apiConfig.Token {
		return err
	}
	s.apiConfig.Token = token
	server, err := api.NewServer(s.apiConfig)
	if err != nil {
		return err
	}
	handler := server.Handler
	if s.config.API.EnablePprof {
		handler = addPprof(handler)
	}
	s.handler.Store(&handler)
	if s.Server == nil {
		s.Server = server
	}
	return nil
}

func (s *httpServer) reloadCertificate() error {
	certificate, err := loadCertificate(s.config)
	if err == nil {
		s.certificate.Store(certificate)
	}
	return err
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
