package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// ErrStopping refuses a request that arrives, or still waits, while the process exits.
var ErrStopping = &decision.Error{Code: decision.CodeUnavailable, Message: "the station is stopping", RetryAfter: time.Second}

var statusByCode = map[client.ErrorCode]int{
	client.CodeInvalid:      http.StatusBadRequest,
	client.CodeUnauthorized: http.StatusUnauthorized,
	client.CodeForbidden:    http.StatusForbidden,
	client.CodeNotFound:     http.StatusNotFound,
	client.CodeConflict:     http.StatusConflict,
	client.CodeTooLate:      http.StatusConflict,
	client.CodeTooEarly:     http.StatusConflict,
	client.CodeInfeasible:   http.StatusUnprocessableEntity,
	client.CodeBusy:         http.StatusTooManyRequests,
	client.CodeInternal:     http.StatusInternalServerError,
	client.CodeUnavailable:  http.StatusServiceUnavailable,
	client.CodeTimeout:      http.StatusGatewayTimeout,
}

// errorResponse gives a client.Error the methods that huma looks for.
type errorResponse client.Error

func (e *errorResponse) Error() string { return (*client.Error)(e).Error() }

func (e *errorResponse) GetStatus() int {
	if status, found := statusByCode[e.Code]; found {
		return status
	}
	return http.StatusInternalServerError
}

func (e *errorResponse) GetHeaders() http.Header {
	switch e.Code {
	case client.CodeBusy, client.CodeUnavailable:
		seconds := max(1, math.Ceil(time.Duration(e.RetryAfter).Seconds()))
		return http.Header{"Retry-After": {strconv.Itoa(int(seconds))}}
	case client.CodeUnauthorized:
		return http.Header{"Www-Authenticate": {"Bearer"}}
	default:
		return nil
	}
}

func (e *errorResponse) write(writer http.ResponseWriter) {
	for name, values := range e.GetHeaders() {
		writer.Header()[name] = values
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(e.GetStatus())
	_ = json.NewEncoder(writer).Encode(e) // A failure means that the client has gone.
}

// describeError maps an error of a handler to its response.
func (s *server) describeError(err error) *errorResponse {
	if described, ok := errors.AsType[*errorResponse](err); ok {
		return described
	}
	if refusal, ok := errors.AsType[*decision.Error](err); ok {
		return (*errorResponse)(s.views.getCurrentNames().convertError(refusal))
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return &errorResponse{Code: client.CodeTimeout, Message: fmt.Sprintf("the station did not finish within %v; a write may still take effect", backendTimeout)}
	}
	s.Logger.Error("API request failed", "error", err)
	return &errorResponse{Code: client.CodeInternal, Message: err.Error()}
}

// describeHumaError gives huma's own parsing and validation errors the API's shape.
func describeHumaError(status int, message string, causes ...error) huma.StatusError {
	response := &errorResponse{Code: client.CodeInvalid, Message: message}
	switch {
	case status >= http.StatusInternalServerError:
		response.Code = client.CodeInternal
	case status == http.StatusRequestTimeout:
		response.Code, response.RetryAfter = client.CodeUnavailable, client.Duration(time.Second)
	case status == http.StatusUnsupportedMediaType:
		response.Field, response.Message = "Content-Type", "must be application/json"
	case len(causes) > 0:
		response.Field, response.Message = describeCause(causes[0])
	}
	return response
}

func describeCause(cause error) (field, message string) {
	detail, ok := errors.AsType[*huma.ErrorDetail](cause)
	if !ok {
		return "", cause.Error()
	}
	// huma keeps only the text of a parser's error, and the body.
	if body, isText := detail.Value.(string); isText && detail.Location == "body" {
		if refusal := checkBody([]byte(body)); refusal != nil {
			return refusal.Field, refusal.Message
		}
	}
	_, field, _ = strings.Cut(detail.Location, ".") // Drops "body", "query" or "path".
	var missing string
	if _, err := fmt.Sscanf(detail.Message, "expected required property %s to be present", &missing); err == nil {
		return missing, "is required"
	}
	if detail.Message == "unexpected property" {
		return field, "unknown field"
	}
	switch value := detail.Value.(type) {
	case string:
		if field != "" && value != "" {
			return field, fmt.Sprintf("%s, got %.64q", detail.Message, value)
		}
	case float64, int, bool:
		return field, fmt.Sprintf("%s, got %v", detail.Message, value)
	}
	return field, detail.Message
}
