// Package client talks to the HTTP API of a gonogo station. It depends only on the standard library.
//
// A refusal is an *Error, and a failure to get an answer is a *TransportError. Calls retry transport
// errors three times within about 0.7 s, and never retry a refusal. They time out on a station that has
// not answered for 15 s, which a call that waits finds out within 20 s.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"
)

// MaxWait is the longest wait that one request may ask for.
const MaxWait = time.Minute

// Config says how to reach a station.
type Config struct {
	// Address is a URL such as https://host:7480, or host:port, which is plain HTTP unless TLS is set.
	Address string
	Token   string
	// TLS configures https addresses; nil means the system's roots. HTTPClient, if set, needs its own.
	TLS *tls.Config
	// HTTPClient replaces the default client. Its Timeout must be zero, or it ends event streams. With it, every call is an
	// HTTP request. Otherwise votes, results and heartbeats use the connection of a controller's Stream, which costs less CPU time.
	HTTPClient *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	baseURL    string
	token      string
	httpClient *http.Client
	// hasInterlocks marks the client's streams and votes with interlockHeader.
	hasInterlocks atomic.Bool
	// hasRechecks does so with recheckHeader.
	hasRechecks atomic.Bool
	// canUpgrade is false with Config.HTTPClient, whose transport may speak HTTP/2, or expect to see every call.
	canUpgrade bool
	// channel is the newest upgraded event connection, or nil.
	channel  atomic.Pointer[callChannel]
	refusals receivedRefusals
}

// New validates config. It does not connect.
func New(config Config) (*Client, error) {
	address := config.Address
	if !strings.Contains(address, "://") && config.TLS != nil {
		address = "https://" + address
	} else if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("API address %q is not host:port or an http or https URL", config.Address)
	}
	if parsed.Scheme == "http" && config.TLS != nil {
		return nil, fmt.Errorf("API address %q is not encrypted, but certificates to trust are configured; use https, or remove them", config.Address)
	}
	httpClient := config.HTTPClient
	if httpClient == nil {
		// Proxy is nil so that proxy variables in the environment never receive the token.
		httpClient = &http.Client{Transport: &http.Transport{
			DialContext:           (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig:       config.TLS,
			TLSHandshakeTimeout:   responseTimeout,
			ResponseHeaderTimeout: MaxWait + responseTimeout,
			MaxIdleConnsPerHost:   8,
			IdleConnTimeout:       time.Minute,
		}}
	}
	if httpClient.CheckRedirect == nil {
		copied := *httpClient
		copied.CheckRedirect, httpClient = checkRedirect, &copied
	}
	return &Client{baseURL: strings.TrimRight(address, "/"), token: strings.TrimSpace(config.Token), httpClient: httpClient, canUpgrade: config.HTTPClient == nil}, nil
}

// Close closes idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Vote casts this station's vote and returns once it is on disk. Repeating the same vote is harmless.
func (c *Client) Vote(ctx context.Context, id string, vote Vote) (Decision, error) {
	return c.VoteWithNote(ctx, id, vote, "")
}

// VoteWithNote is Vote with the reason for a NO, which every member sees.
func (c *Client) VoteWithNote(ctx context.Context, id string, vote Vote, note string) (Decision, error) {
	return c.CastVote(ctx, id, VoteRequest{Vote: vote, Note: note})
}

// CastVote is Vote with every field of the request. Only it can say YES to a decision that has a MaxSkew.
func (c *Client) CastVote(ctx context.Context, id string, request VoteRequest) (Decision, error) {
	if err := checkUTF8("note", request.Note); err != nil {
		return Decision{}, err
	}
	return c.updateDecision(ctx, id, "vote", request)
}

// Cancel stops every attempt of the action of the decision id, also after this station's YES. Only a retry that names the
// returned CancellationID can switch afterwards. After the decision's CommitAt it may fail with CodeTooLate, and if too few
// members answer with CodeTimeout; see Error.ConfirmedBy. Each call adds a cancellation, even one that fails. note may be empty.
func (c *Client) Cancel(ctx context.Context, id, note string) (Decision, error) {
	if err := checkUTF8("note", note); err != nil {
		return Decision{}, err
	}
	return fetch[Decision](ctx, c, call{method: http.MethodPost, path: formatDecisionPath(id) + "/cancel", body: CancelRequest{Note: note}})
}

// ReportResult says what the equipment did after execute, and returns once that is on disk. The first
// result is final, and repeating it is harmless.
func (c *Client) ReportResult(ctx context.Context, id string, result Result) (Decision, error) {
	return c.updateDecision(ctx, id, "result", ResultRequest{Result: result})
}

// SubmitVote is CastVote that does not return the decision, and so costs less CPU time.
func (c *Client) SubmitVote(ctx context.Context, id string, request VoteRequest) error {
	if err := checkUTF8("note", request.Note); err != nil {
		return err
	}
	_, err := c.doJSON(ctx, newUpdateCall(id, "vote", request), nil)
	return err
}

// SubmitResult is ReportResult that does not return the decision, and so costs less CPU time.
func (c *Client) SubmitResult(ctx context.Context, id string, result Result) error {
	_, err := c.doJSON(ctx, newUpdateCall(id, "result", ResultRequest{Result: result}), nil)
	return err
}

func (c *Client) updateDecision(ctx context.Context, id, operation string, body any) (Decision, error) {
	return fetch[Decision](ctx, c, newUpdateCall(id, operation, body))
}

func newUpdateCall(id, operation string, body any) call {
	return call{method: http.MethodPost, path: formatDecisionPath(id) + "/" + operation, body: body, operation: operation, decisionID: id}
}

func newGetCall(id string) call {
	return call{method: http.MethodGet, path: formatDecisionPath(id), operation: "get", decisionID: id}
}

// Get returns a decision. A positive wait, at most MaxWait, delays the answer while the outcome is in
// progress or the proposal has not arrived.
func (c *Client) Get(ctx context.Context, id string, wait time.Duration) (Decision, error) {
	if wait <= 0 {
		return fetch[Decision](ctx, c, newGetCall(id))
	}
	return fetchUntilDone(ctx, c, formatDecisionPath(id), "", wait, func(d Decision) bool { return !d.Outcome.IsInProgress() })
}

// WaitForOutcome returns the decision once its outcome is no longer in progress.
func (c *Client) WaitForOutcome(ctx context.Context, id string) (Decision, error) {
	for {
		decision, err := c.Get(ctx, id, MaxWait)
		if err != nil || !decision.Outcome.IsInProgress() {
			return decision, err
		}
	}
}

// WaitForConfirmation returns the decision once IsAwaitingConfirmation is false. The whole group has
// switched only if its Confirmation is then ConfirmationCompleted.
func (c *Client) WaitForConfirmation(ctx context.Context, id string) (Decision, error) {
	isDone := func(d Decision) bool { return !d.IsAwaitingConfirmation() }
	for {
		decision, err := fetchUntilDone(ctx, c, formatDecisionPath(id), "confirmation", MaxWait, isDone)
		if err != nil || isDone(decision) {
			return decision, err
		}
	}
}

// List returns one page of stored decisions, oldest first.
func (c *Client) List(ctx context.Context, request ListRequest) (Page, error) {
	query := request.encodeQuery()
	setPageQuery(query, request.Limit, request.PageToken)
	if request.NewestFirst {
		query.Set("order", "newest")
	}
	return fetch[Page](ctx, c, call{method: http.MethodGet, path: "/v1/decisions", query: query})
}

func setPageQuery(query url.Values, limit int, pageToken string) {
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	setUnlessEmpty(query, "page_token", pageToken)
}

// Export streams the matching decisions to output, oldest first. A truncated export is an error.
func (c *Client) Export(ctx context.Context, filter Filter, format ExportFormat, output io.Writer) error {
	query := filter.encodeQuery()
	setUnlessEmpty(query, "format", string(format))
	ctx, stopWatching := c.watchStation(ctx)
	defer stopWatching()
	response, err := c.send(ctx, call{method: http.MethodGet, path: "/v1/export", query: query, header: http.Header{ExportEndHeader: {rand.Text()}}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	endLine := response.Header.Get(ExportEndHeader)
	if endLine != "" {
		endLine += "\n"
	}
	return copyExport(output, response.Body, endLine)
}

// Plan shows the trade-off between deadline and risk without opening a decision.
func (c *Client) Plan(ctx context.Context, request PlanRequest) (PlanTable, error) {
	if err := checkUTF8("members", request.Members...); err != nil {
		return PlanTable{}, err
	}
	return fetch[PlanTable](ctx, c, call{method: http.MethodPost, path: "/v1/plan", body: request})
}

// Inspect returns the threshold and the members' reports of a decision whose deadline has passed. It
// waits up to wait, at most MaxWait, for every member to answer.
func (c *Client) Inspect(ctx context.Context, id string, wait time.Duration) (Inspection, error) {
	return fetchUntilDone(ctx, c, formatDecisionPath(id)+"/inspection", "", wait, func(i Inspection) bool { return i.Complete || i.Decision.Outcome == OutcomeExpired })
}

// GetStatus returns a snapshot of the station.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return fetch[Status](ctx, c, call{method: http.MethodGet, path: "/v1/status"})
}

// Drain makes the station refuse new work and exit once its decisions have executed. It returns at once.
func (c *Client) Drain(ctx context.Context) (Status, error) {
	return fetch[Status](ctx, c, call{method: http.MethodPost, path: "/v1/drain"})
}

// CheckReady returns nil if the station accepts new decisions. It makes one attempt.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.attemptJSON(ctx, call{method: http.MethodGet, path: "/readyz"}, &struct{}{})
}

func fetch[T any](ctx context.Context, c *Client, request call) (T, error) {
	var response T
	_, err := c.doJSON(ctx, request, &response)
	return response, err
}

// checkUTF8 refuses text that encoding/json would send with replacement characters.
func checkUTF8(field string, texts ...string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return &Error{Code: CodeInvalid, Field: field, Message: fmt.Sprintf("%.64q is not valid UTF-8", text)}
		}
	}
	return nil
}

func formatDecisionPath(id string) string { return "/v1/decisions/" + url.PathEscape(id) }

func newWaitingCall(path string, wait time.Duration) call {
	request := call{method: http.MethodGet, path: path}
	if wait > 0 {
		request.query, request.wait = url.Values{"wait": {wait.String()}}, wait
	}
	return request
}

func (f Filter) encodeQuery() url.Values {
	query := url.Values{}
	if !f.Since.IsZero() {
		query.Set("since", f.Since.UTC().Format(time.RFC3339Nano))
	}
	if !f.Until.IsZero() {
		query.Set("until", f.Until.UTC().Format(time.RFC3339Nano))
	}
	setUnlessEmpty(query, "outcome", string(f.Outcome))
	setUnlessEmpty(query, "group", string(f.Group))
	setUnlessEmpty(query, "execution", string(f.Execution))
	setUnlessEmpty(query, "confirmation", string(f.Confirmation))
	setUnlessEmpty(query, "member", f.Member)
	return query
}

func setUnlessEmpty(query url.Values, name, value string) {
	if value != "" {
		query.Set(name, value)
	}
}
