package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

const (
	maxHeaderFields = 100
	// Requests that are not critical may occupy only these shares of the connections. The rest is for critical ones, and for new connections.
	observerConnectionShare = 5.0 / 8
	operatorConnectionShare = 7.0 / 8
	// turnsPerToken bounds the requests of one token that are being decoded, and separately its large ones.
	turnsPerToken = 4
	// maxLargeRequests bounds those of all tokens.
	maxLargeRequests = 16
	maxTurnWait      = 5 * time.Second
	// prefetchBytesPerToken bounds the bodies of one token that are read before their turns.
	prefetchBytesPerToken = 2 << 20
)

// requestClass says which limits apply to an operation.
type requestClass int

const (
	// classOrdinary holds a turn until its input is decoded.
	classOrdinary requestClass = iota
	// classCritical makes or stops a switch, and waits for no other request.
	classCritical
	// classLarge can need megabytes, and holds a turn until its response is written.
	classLarge
	// classLargeBody is classLarge with all turns of the token, since validation can take tens of megabytes.
	classLargeBody
)

var classByOperation = map[string]requestClass{
	"vote": classCritical, "result": classCritical, "heartbeat": classCritical, cancelOperation: classCritical,
	"list": classLarge, "status": classLarge, metricsOperation: classLarge, "equipment": classLarge, "catalogue": classLarge,
	"stations": classLarge, "alarms": classLarge, "alarm-history": classLarge, "publish": classLarge, "health": classLarge, "readiness": classLarge,
	"report-equipment": classLargeBody,
}

// tokenTurns keeps one token's requests from delaying those of another.
type tokenTurns struct{ decoding, large, prefetchedBytes *semaphore.Weighted }

// admission is what an admitted request holds. Only the request's goroutine may end it.
type admission struct {
	class requestClass
	// releaseTurns and connection are nil once they are released.
	releaseTurns func()
	connection   *trackedConnection
}

// serveIfAdmitted checks the scope and the limits of an operation before its body is read.
func (s *server) serveIfAdmitted(writer http.ResponseWriter, request *http.Request, operationID string, serve func()) {
	from := getCaller(request.Context())
	defer from.admission.end()
	if err := s.admitRequest(request, from, operationID); err != nil {
		from.admission.end()
		s.describeError(err).write(writer)
		return
	}
	serve()
}

func (s *server) admitRequest(request *http.Request, from *caller, operationID string) error {
	ctx, scope, class := request.Context(), scopeByOperation[operationID], classByOperation[operationID]
	isController := from.grant != nil && from.grant.HasScope(access.ScopeControl)
	if operationID == "events" && from.request.URL.Query().Get("role") == string(client.RoleController) {
		if err := s.requireScope(ctx, access.ScopeControl, "the controller role"); err != nil {
			return err
		}
		class = classCritical
	} else if operationID == "clock" && isController {
		class = classCritical // A controller checks the age of an execute with it.
	} else if from.grant != nil && !s.isControllerCancellation(ctx, operationID) {
		if err := s.requireScope(ctx, scope, operationID); err != nil {
			return err
		}
	}
	fieldCount := 0
	for _, values := range from.request.Header {
		fieldCount += len(values)
	}
	if fieldCount > maxHeaderFields {
		return decision.NewError(decision.CodeInvalid, "", "the request has %d header fields, above the limit of %d", fieldCount, maxHeaderFields)
	}
	share := observerConnectionShare
	if class == classCritical {
		share = 1
	} else if from.grant != nil && (isController || from.grant.HasScope(access.ScopeOperate) || from.grant.HasScope(access.ScopeAdminister)) {
		share = operatorConnectionShare
	}
	if connection := findConnection(ctx); connection != nil && from.grant == nil {
		connection.setIdle() // Its header is within the limits, but a request without a token never keeps its connection from being evicted.
	} else if connection != nil {
		if !connection.startUse(share) {
			return describeOverload(from.request, "too many requests are in progress")
		}
		from.admission.connection = connection
	}
	if from.admission.class = class; class == classCritical {
		return nil
	}
	// No turn waits for a slow or broken link, while the token's budget has room for the body.
	if budget, size := s.getTokenTurns(from.grant).prefetchedBytes, getPrefetchSize(request, class); size > 0 && budget.TryAcquire(size) {
		defer budget.Release(size)
		if err := prefetchBody(request, size); err != nil {
			return decision.NewRetryError(decision.CodeUnavailable, "cannot read the request body: %v", err)
		}
	}
	if !s.acquireTurns(ctx, from) {
		return describeOverload(from.request, "other requests have occupied the node for "+maxTurnWait.String())
	}
	return nil
}

func getPrefetchSize(request *http.Request, class requestClass) int64 {
	limit := int64(maxBodyBytes)
	if class == classLargeBody {
		limit = prefetchBytesPerToken / 2
	}
	if request.ContentLength < 0 {
		return limit
	}
	return min(request.ContentLength, limit)
}

// prefetchBody moves up to size bytes of the request's body into memory.
func prefetchBody(request *http.Request, size int64) error {
	content, err := io.ReadAll(io.LimitReader(request.Body, size))
	request.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(content), request.Body), request.Body}
	return err
}

func describeOverload(request *http.Request, cause string) error {
	if decision.KeyUse(request.Header.Get("Gonogo-Key-Use")) == decision.KeyUseRepeat {
		return decision.NewError(decision.CodeTimeout, "", "this request has opened nothing (%s), and the node is too busy to rule out an earlier one with its key", cause)
	}
	return decision.NewRetryError(decision.CodeBusy, "%s", cause)
}

func (s *server) acquireTurns(ctx context.Context, from *caller) bool {
	ctx, cancel := context.WithTimeout(ctx, maxTurnWait)
	defer cancel()
	class, turns := from.admission.class, s.getTokenTurns(from.grant)
	own, weight := turns.large, int64(1)
	switch class {
	case classOrdinary:
		own = turns.decoding
	case classLargeBody:
		weight = turnsPerToken
	default:
	}
	if own.Acquire(ctx, weight) != nil {
		return false
	}
	isShared := class != classOrdinary && from.grant != nil
	if isShared && s.largeRequests.Acquire(ctx, weight) != nil {
		own.Release(weight)
		return false
	}
	from.admission.releaseTurns = func() {
		if own.Release(weight); isShared {
			s.largeRequests.Release(weight)
		}
	}
	// A station has one processor. The other runnable requests now reach their semaphores, so that they wait
	// there and not in the run queue, ahead of the engine and the controller's stream.
	runtime.Gosched()
	return true
}

// getTokenTurns gives all requests without a token, whose grant is nil, one set of turns.
func (s *server) getTokenTurns(grant *access.Grant) tokenTurns {
	if known, isKnown := s.turnsByGrant.Load(grant); isKnown {
		return known.(tokenTurns)
	}
	turns, isKnown := s.turnsByGrant.LoadOrStore(grant, tokenTurns{semaphore.NewWeighted(turnsPerToken), semaphore.NewWeighted(turnsPerToken), semaphore.NewWeighted(prefetchBytesPerToken)})
	if !isKnown && grant != nil {
		context.AfterFunc(grant.Revoked, func() { s.turnsByGrant.Delete(grant) })
	}
	return turns.(tokenTurns)
}

// endDecoding lets an ordinary request wait for the engine or for other nodes without a turn.
func (a *admission) endDecoding() {
	if a.class == classOrdinary {
		a.endTurns()
	}
}

func (a *admission) endTurns() {
	if a.releaseTurns != nil {
		a.releaseTurns()
		a.releaseTurns = nil
	}
}

func (a *admission) end() {
	if a.endTurns(); a.connection != nil {
		a.connection.setIdle()
		a.connection = nil
	}
}

// handshakeGate does for TLS handshakes what acquireTurns does for requests.
type handshakeGate struct{ mutex sync.Mutex }

func (g *handshakeGate) waitForTurn() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	runtime.Gosched()
}
