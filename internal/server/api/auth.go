package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

const (
	cancelOperation  = "cancel"
	metricsOperation = "metrics"
)

var publicPaths = map[string]bool{"/healthz": true, "/readyz": true, "/openapi.json": true}

// scopeByOperation has every operation that is not public. An own vote in open, and the controller
// role in events, need access.ScopeControl as well.
var scopeByOperation = map[string]access.Scope{
	"list": access.ScopeObserve, "get": access.ScopeObserve, "action": access.ScopeObserve, "inspect": access.ScopeObserve, "plan": access.ScopeObserve,
	"export": access.ScopeObserve, "events": access.ScopeObserve, "status": access.ScopeObserve, "token": access.ScopeObserve, "clock": access.ScopeObserve,
	"stations": access.ScopeObserve, "alarms": access.ScopeObserve, "alarm-history": access.ScopeObserve, "decision-alarms": access.ScopeObserve, "get-by-key": access.ScopeObserve,
	"equipment": access.ScopeObserve, "catalogue": access.ScopeObserve, "report-equipment": access.ScopeControl,
	"open": access.ScopeOperate, cancelOperation: access.ScopeOperate, "acknowledge": access.ScopeOperate, "resolve": access.ScopeOperate,
	"vote": access.ScopeControl, "result": access.ScopeControl, "heartbeat": access.ScopeControl,
	"drain": access.ScopeAdminister, "publish": access.ScopeAdminister, "fleet": access.ScopeObserve, metricsOperation: access.ScopeObserve,
}

// caller is the sender of a request.
type caller struct {
	// grant is nil only for publicPaths.
	grant     *access.Grant
	request   *http.Request
	admission admission
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// getCallerName returns the name of the request's token.
func getCallerName(ctx context.Context) string { return getCaller(ctx).grant.Name }

func (s *server) requireAuthorization(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if publicPaths[request.URL.Path] {
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, &caller{request: request})))
			return
		}
		scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		from := &caller{grant: s.Guard.FindGrant(strings.TrimSpace(secret)), request: request}
		if from.grant == nil || !strings.EqualFold(scheme, "Bearer") {
			s.Guard.RecordRefusal(request.Context(), nil, from.describeRequest()...)
			(&errorResponse{Code: client.CodeUnauthorized, Message: "the header Authorization: Bearer TOKEN is missing or has the wrong token"}).write(writer)
			return
		}
		ctx, cancel := context.WithCancel(context.WithValue(request.Context(), callerKey{}, from))
		defer cancel()
		defer context.AfterFunc(from.grant.Revoked, cancel)()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func (c *caller) describeRequest() []any {
	return []any{"address", c.request.RemoteAddr, "request", fmt.Sprintf("%.16s %.128s", c.request.Method, c.request.URL.Path)}
}

// requireScope refuses a request whose token lacks scope. purpose says what needs it.
func (s *server) requireScope(ctx context.Context, scope access.Scope, purpose string) error {
	from := getCaller(ctx)
	if from.grant.HasScope(scope) {
		return nil
	}
	from.admission.end() // The answer may be delayed.
	s.Guard.RecordRefusal(ctx, from.grant, append(from.describeRequest(), "missing_scope", scope)...)
	return decision.NewError(decision.ErrorCode(client.CodeForbidden), "", "%s needs the scope %s, and token %q has only %v", purpose, scope, from.grant.Name, from.grant.Scopes)
}

// isControllerCancellation lets a station's controller withdraw its YES from an action that has become unsafe.
func (s *server) isControllerCancellation(ctx context.Context, operationID string) bool {
	_, isStation := s.Backend.(Executor)
	return isStation && operationID == cancelOperation && getCaller(ctx).grant.HasScope(access.ScopeControl)
}

func (s *server) describeToken(ctx context.Context, _ *struct{}) (*response[client.Token], error) {
	grant := getCaller(ctx).grant
	token := client.Token{Name: grant.Name}
	for _, scope := range grant.Scopes {
		token.Scopes = append(token.Scopes, client.Scope(scope))
	}
	return &response[client.Token]{token}, nil
}
