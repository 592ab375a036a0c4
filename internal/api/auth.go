package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/pelham-grid/gonogo/client"
)

var publicPaths = map[string]bool{"/healthz": true, "/readyz": true, "/openapi.json": true}

func (s *server) requireAuthorization(next http.Handler) http.Handler {
	// Comparing digests hides the token's length as well as its content.
	expectedDigest := sha256.Sum256([]byte(s.Token))
	hasToken := func(request *http.Request) bool {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		digest := sha256.Sum256([]byte(strings.TrimSpace(token)))
		return subtle.ConstantTimeCompare(digest[:], expectedDigest[:]) == 1 && strings.EqualFold(scheme, "Bearer")
	}
	isAuthorized, message := hasToken, "the header Authorization: Bearer TOKEN is missing or has the wrong token"
	if s.DisableAuth {
		isAuthorized, message = isFromLocalProgram, "with authentication disabled, requests must name a loopback host and not come from a web page"
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if !publicPaths[request.URL.Path] && !isAuthorized(request) {
			(&errorResponse{Code: client.CodeUnauthorized, Message: message}).write(writer)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// isFromLocalProgram rejects cross-site requests and DNS rebinding, which a token otherwise prevents.
func isFromLocalProgram(request *http.Request) bool {
	host := (&url.URL{Host: request.Host}).Hostname()
	address, _ := netip.ParseAddr(host)
	site := request.Header.Get("Sec-Fetch-Site")
	return (host == "localhost" || address.IsLoopback()) && request.Header.Get("Origin") == "" && (site == "" || site == "none")
}
