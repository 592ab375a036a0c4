package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Open opens a decision and returns once it is on the station's disk. It generates an idempotency key
// if request has none. If the decision may exist despite an error, the error is an *IndeterminateError. That includes
// CodeBusy for a key without IsNewKey, because an overloaded node does not look for an earlier request.
//
// After CodeInvalid or CodeInfeasible a key opens a decision only for a request that names that refusal. Open does so if
// the refusal is provably older than request.IssuedAt, and otherwise returns CodeConflict.
func (c *Client) Open(ctx context.Context, request OpenRequest) (Decision, error) {
	if err := errors.Join(checkUTF8("members", request.Members...), checkUTF8("action", request.Action),
		checkUTF8("note", request.Note), checkUTF8("idempotency_key", request.IdempotencyKey)); err != nil {
		return Decision{}, err
	}
	if request.IssuedAt.IsZero() {
		request.IssuedAt = time.Now()
	}
	if request.IdempotencyKey == "" {
		request.IdempotencyKey, request.IsNewKey = rand.Text(), true
	}
	isNewKey := request.IsNewKey
	decision, isUncertain, err := c.sendOpenRequest(ctx, &request)
	if refusal := new(Error); errors.As(err, &refusal) && refusal.RefusalID != "" && c.amendRequest(ctx, &request, refusal) {
		request.AfterRefusal, request.IsNewKey = refusal.RefusalID, false
		decision, isUncertain, err = c.sendOpenRequest(ctx, &request)
	}
	if isUncertain || !isNewKey && GetErrorCode(err) == CodeBusy {
		return Decision{}, &IndeterminateError{IdempotencyKey: request.IdempotencyKey, Err: err}
	}
	return decision, err
}

func (c *Client) sendOpenRequest(ctx context.Context, request *OpenRequest) (decision Decision, isUncertain bool, err error) {
	opening := call{method: http.MethodPost, path: "/v1/decisions", header: http.Header{}, body: request}
	if request.IsNewKey {
		opening.header.Set(keyUseHeader, "first")
	}
	isUncertain, err = c.doJSON(ctx, opening, &decision)
	if refusal := new(Error); errors.As(err, &refusal) && refusal.RefusalID != "" && refusal.Code != CodeConflict {
		c.refusals.addRefusal(request, refusal.RefusalID)
	}
	return decision, isUncertain, err
}

// amendRequest reports whether Open may send request again, and name refusal.
func (c *Client) amendRequest(ctx context.Context, request *OpenRequest, refusal *Error) bool {
	if refusal.Code == CodeConflict {
		return time.Duration(refusal.RefusalAge) > getMaxElapsed(request.IssuedAt) || c.refusals.hasEarlierRefusal(request, refusal.RefusalID)
	}
	// A send that follows a lost one no longer has a new key, and so must name the station that takes it.
	if !request.IsNewKey || refusal.Field != "members" {
		return false
	}
	status, err := c.GetStatus(ctx)
	if err != nil || slices.Contains(request.Members, status.Station) {
		return false
	}
	request.Members = append(slices.Clip(request.Members), status.Station)
	return true
}

// getMaxElapsed returns an upper bound of the time since start. The monotonic clock can stop in a suspension, and a time daemon
// can slew it. The first second gets no margin for that, so that a script can be rerun at once.
func getMaxElapsed(start time.Time) time.Duration {
	elapsed := max(time.Since(start), time.Since(start.Round(0)))
	return elapsed + max(elapsed-time.Second, 0)/slewDivisor
}

// maxReceivedRefusals bounds memory. Open relies on Error.RefusalAge for any other.
const maxReceivedRefusals = 1024

// receivedRefusals has the times at which the client was answered with refusals.
type receivedRefusals struct {
	mutex      sync.Mutex
	receivedAt map[receivedRefusal]time.Time
}

type receivedRefusal struct{ id, key, action string }

func (r *receivedRefusals) addRefusal(request *OpenRequest, id string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.receivedAt == nil || len(r.receivedAt) == maxReceivedRefusals {
		r.receivedAt = map[receivedRefusal]time.Time{}
	}
	r.receivedAt[receivedRefusal{id, request.IdempotencyKey, cmp.Or(request.RetryOf, request.Action)}] = time.Now()
}

func (r *receivedRefusals) hasEarlierRefusal(request *OpenRequest, id string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	receivedAt, isReceived := r.receivedAt[receivedRefusal{id, request.IdempotencyKey, cmp.Or(request.RetryOf, request.Action)}]
	return isReceived && !receivedAt.After(request.IssuedAt)
}
