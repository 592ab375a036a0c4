package access

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Beyond refusalsPerSecond, after a burst, a refusal is not logged and its answer waits for
// refusalDelay. A valid token is never delayed, so failed attempts cannot lock a controller out.
const (
	refusalsPerSecond = 1
	refusalBurst      = 20
	refusalDelay      = time.Second
)

// Grant is a token in force.
type Grant struct {
	Token
	// Revoked ends when the token is removed or changed, and with it the requests that use the token.
	Revoked context.Context
	revoke  context.CancelFunc
}

// Guard holds a node's tokens. It is safe for concurrent use.
type Guard struct {
	logger  *slog.Logger
	limiter *rate.Limiter
	// UnauthorizedCount counts requests with no valid token, and ForbiddenCount those that lack a scope.
	UnauthorizedCount, ForbiddenCount atomic.Uint64
	unloggedCount                     atomic.Uint64

	mutex sync.Mutex
	// grants is by digest, so the time of a lookup says nothing about a secret.
	grants map[string]*Grant
}

// NewGuard returns a Guard that accepts tokens.
func NewGuard(logger *slog.Logger, tokens ...Token) *Guard {
	g := &Guard{logger: logger, limiter: rate.NewLimiter(refusalsPerSecond, refusalBurst)}
	g.SetTokens(tokens)
	return g
}

// SetTokens replaces the tokens, and ends the requests of those that are removed or changed.
func (g *Guard) SetTokens(tokens []Token) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := g.grants
	g.grants = make(map[string]*Grant, len(tokens))
	for _, token := range tokens {
		grant := previous[token.Digest]
		if grant == nil || grant.Name != token.Name || !slices.Equal(grant.Scopes, token.Scopes) {
			grant = &Grant{Token: token}
			grant.Revoked, grant.revoke = context.WithCancel(context.Background())
		}
		g.grants[token.Digest] = grant
	}
	for digest, grant := range previous {
		if g.grants[digest] != grant {
			grant.revoke()
		}
	}
}

// FindGrant returns nil unless secret belongs to a token.
func (g *Guard) FindGrant(secret string) *Grant {
	digest := computeDigest(secret)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.grants[digest]
}

// RecordRefusal counts and logs a refused request, and delays it if refusals are frequent. grant is
// nil if it had no valid token.
func (g *Guard) RecordRefusal(ctx context.Context, grant *Grant, attributes ...any) {
	if grant == nil {
		g.UnauthorizedCount.Add(1)
	} else {
		g.ForbiddenCount.Add(1)
		attributes = append(attributes, "token", grant.Name)
	}
	if g.limiter.Allow() {
		g.logger.Warn("API request refused", append(attributes, "unlogged_refusals", g.unloggedCount.Swap(0))...)
		return
	}
	g.unloggedCount.Add(1)
	select {
	case <-time.After(refusalDelay):
	case <-ctx.Done():
	}
}
