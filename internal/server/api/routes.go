package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"reflect"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

// configureHuma sets the options that huma offers only as package variables.
var configureHuma = sync.OnceFunc(func() {
	huma.NewError = describeHumaError
	huma.DefaultArrayNullable = false
	huma.ValidateStrictCasing = true
})

func (s *server) newRouter() http.Handler {
	configureHuma()
	mux := http.NewServeMux()
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	s.schemas = schemas
	schemas.RegisterTypeAlias(reflect.TypeFor[errorResponse](), reflect.TypeFor[client.Error]())
	router := humago.New(mux, huma.Config{
		OpenAPI: &huma.OpenAPI{
			OpenAPI: "3.1.0",
			Info:    &huma.Info{Title: "gonogo", Version: "1", Description: "Joint go/no-go decisions with a bound on the probability of a split."},
			Components: &huma.Components{
				Schemas:         schemas,
				SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}},
			},
		},
		Formats:                      map[string]huma.Format{"application/json": strictJSONFormat, "json": strictJSONFormat},
		RejectUnknownQueryParameters: true,
	})
	router.UseMiddleware(func(ctx huma.Context, next func(huma.Context)) {
		request, writer := humago.Unwrap(ctx)
		s.serveIfAdmitted(writer, request, ctx.Operation().OperationID, func() { next(ctx) })
	}, s.requireUnambiguousQuery)
	s.registerOperations(router)
	s.registerEquipmentOperations(router)
	s.registerCentreOperations(router)
	router.OpenAPI().AddOperation(&huma.Operation{
		OperationID: metricsOperation, Method: http.MethodGet, Path: "/metrics", Summary: "Get the node's metrics",
		Security:  []map[string][]string{{"token": {string(access.ScopeObserve)}}},
		Responses: map[string]*huma.Response{"200": {Description: "The Prometheus text format.", Content: map[string]*huma.MediaType{"text/plain": {}}}},
	})

	// huma's own document routes fill their caches without a lock.
	encodeDocument := sync.OnceValues(router.OpenAPI().MarshalJSON)
	mux.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		document, err := encodeDocument()
		if err != nil {
			s.describeError(err).write(writer)
			return
		}
		writer.Header().Set("Content-Type", "application/openapi+json")
		_, _ = writer.Write(document)
	})
	// The pattern for GET also matches HEAD, whose response would swallow an execute.
	mux.HandleFunc("HEAD /v1/events", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Allow", http.MethodGet)
		writer.WriteHeader(http.StatusMethodNotAllowed)
	})
	if s.Metrics != nil {
		mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
			s.serveIfAdmitted(writer, request, metricsOperation, func() { s.Metrics.ServeHTTP(writer, request) })
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		message := fmt.Sprintf("no operation %.16s %.128q; see /openapi.json", request.Method, request.URL.Path)
		(&errorResponse{Code: client.CodeNotFound, Message: message}).write(writer)
	})
	return mux
}

func (s *server) registerOperations(router huma.API) {
	register(s, router, s.openDecision, huma.Operation{
		OperationID: "open", Method: http.MethodPost, Path: "/v1/decisions", DefaultStatus: http.StatusCreated,
		Summary: "Open a decision", Description: "Answers once the decision is on this station's disk. The field vote also needs the scope control, except in a test.",
	})
	register(s, router, s.listDecisions, huma.Operation{
		OperationID: "list", Method: http.MethodGet, Path: "/v1/decisions", Summary: "List stored decisions, oldest first",
	})
	register(s, router, s.getDecision, huma.Operation{
		OperationID: "get", Method: http.MethodGet, Path: "/v1/decisions/{id}", Summary: "Get a decision, or wait for its outcome or confirmation",
	})
	register(s, router, s.getActionState, huma.Operation{
		OperationID: "action", Method: http.MethodGet, Path: "/v1/decisions/{id}/action",
		Summary: "Find whether any attempt of the decision's action has switched or still may", Description: "Asks the members, and answers timeout if those that may know are silent.",
	})
	register(s, router, s.castVote, huma.Operation{
		OperationID: "vote", Method: http.MethodPost, Path: "/v1/decisions/{id}/vote",
		Summary: "Cast this station's vote", Description: "Answers once the vote is on disk, except that a yes which waits for another attempt's outcome is answered at once, with no vote. The first vote is final.",
	})
	register(s, router, s.cancelDecision, huma.Operation{
		OperationID: cancelOperation, Method: http.MethodPost, Path: "/v1/decisions/{id}/cancel",
		Summary: "Cancel a decision's action", Description: "Answers once the cancellation is on disk. Only a retry that names it in after_cancellations can then switch, with the exception that the field complete describes. After commit_at it may be too_late. A call that fails still adds its cancellation.",
	})
	register(s, router, s.reportResult, huma.Operation{
		OperationID: "result", Method: http.MethodPost, Path: "/v1/decisions/{id}/result",
		Summary: "Report what the equipment did", Description: "Answers once the result is on disk. The first result is final.",
	})
	register(s, router, s.inspectDecision, huma.Operation{
		OperationID: "inspect", Method: http.MethodGet, Path: "/v1/decisions/{id}/inspection",
		Summary: "Get the threshold and each member's level, after the deadline",
	})
	register(s, router, s.planDecision, huma.Operation{
		OperationID: "plan", Method: http.MethodPost, Path: "/v1/plan", Summary: "Show the trade-off between deadline and risk",
	})
	schemas := router.OpenAPI().Components.Schemas
	register(s, router, s.exportDecisions, huma.Operation{
		OperationID: "export", Method: http.MethodGet, Path: "/v1/export", Summary: "Export stored decisions, oldest first",
		Responses: map[string]*huma.Response{"200": {Description: "One decision per row or line.", Content: map[string]*huma.MediaType{
			"text/csv":          {Schema: &huma.Schema{Type: huma.TypeString}},
			"application/jsonl": {Schema: schemas.Schema(reflect.TypeFor[client.Decision](), true, "")},
		}}},
	})
	register(s, router, s.streamEvents, huma.Operation{
		OperationID: "events", Method: http.MethodGet, Path: "/v1/events", Summary: "Stream events",
		Description: "The role controller needs the scope control. With the header Upgrade: gonogo-events, its connection also carries its calls.",
		Responses: map[string]*huma.Response{"200": {
			Description: "Server-Sent Events. A data line holds one Event, and an id line holds the cursor.",
			Content:     map[string]*huma.MediaType{"text/event-stream": {Schema: schemas.Schema(reflect.TypeFor[client.Event](), true, "")}},
		}},
	})
	register(s, router, s.answerHeartbeat, huma.Operation{
		OperationID: "heartbeat", Method: http.MethodPost, Path: "/v1/heartbeat",
		Summary: "Prove that a controller is running", Description: "The body is the data of a heartbeat event, unchanged.",
	})
	register(s, router, s.getClock, huma.Operation{
		OperationID: "clock", Method: http.MethodGet, Path: "/v1/clock", Summary: "Read the station's clocks, to check the age of an execute",
	})
	register(s, router, s.getStatus, huma.Operation{
		OperationID: "status", Method: http.MethodGet, Path: "/v1/status", Summary: "Get the state of the station and its links",
	})
	register(s, router, s.describeToken, huma.Operation{
		OperationID: "token", Method: http.MethodGet, Path: "/v1/token", Summary: "Get the name and scopes of the request's token",
	})
	register(s, router, s.startDrain, huma.Operation{
		OperationID: "drain", Method: http.MethodPost, Path: "/v1/drain", DefaultStatus: http.StatusAccepted,
		Summary: "Refuse new work, and exit once live decisions have executed",
	})
	register(s, router, s.checkHealth, huma.Operation{
		OperationID: "health", Method: http.MethodGet, Path: "/healthz", Summary: "Check that the engine responds",
	})
	register(s, router, s.checkReadiness, huma.Operation{
		OperationID: "readiness", Method: http.MethodGet, Path: "/readyz", Summary: "Check that the station accepts decisions",
	})
}

// register adds an operation with the body limit, security requirement and error mapping that all share.
func register[I, O any](s *server, router huma.API, handler func(context.Context, *I) (*O, error), operation huma.Operation) {
	operation.MaxBodyBytes = cmp.Or(operation.MaxBodyBytes, maxBodyBytes)
	scope, isPublic := scopeByOperation[operation.OperationID], publicPaths[operation.Path]
	if isPublic != (scope == "") {
		panic("operation " + operation.OperationID + " must be in either publicPaths or scopeByOperation")
	} else if !isPublic {
		operation.Security = []map[string][]string{{"token": {string(scope)}}}
	}
	if operation.OperationID == cancelOperation {
		operation.Security = append(operation.Security, map[string][]string{"token": {string(access.ScopeControl)}})
	}
	huma.Register(router, operation, func(ctx context.Context, input *I) (*O, error) {
		getCaller(ctx).admission.endDecoding()
		output, err := handler(ctx, input)
		if err != nil {
			return nil, s.describeError(err)
		}
		return output, nil
	})
}

// response is a JSON response in the form that huma expects.
type response[T any] struct{ Body T }

func newStreamResponse(handler http.HandlerFunc) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		request, writer := humago.Unwrap(ctx)
		handler(writer, request)
	}}
}
