package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// newScriptedClient returns a client whose nth request is served by the nth handler, and later ones by the last.
func newScriptedClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	var mutex sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		handler := handlers[0]
		if len(handlers) > 1 {
			handlers = handlers[1:]
		}
		handler(writer, request)
	}))
	t.Cleanup(server.Close)
	c, err := New(Config{Address: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func respondWith(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

var respondBusy = respondWith(http.StatusTooManyRequests, `{"code":"busy","message":"m","retry_after":"250ms"}`)

func TestOpenRetriesWithOneGeneratedKey(t *testing.T) {
	keys := make(chan string, 2)
	recordKey := func(next http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			var body OpenRequest
			_ = json.NewDecoder(request.Body).Decode(&body)
			keys <- body.IdempotencyKey
			next(writer, request)
		}
	}
	c := newScriptedClient(t, recordKey(dropConnection), recordKey(respondWith(http.StatusCreated, `{"id":"d"}`)))
	if opened, err := c.Open(t.Context(), OpenRequest{}); err != nil || opened.ID != "d" {
		t.Fatalf("Open = %+v, %v", opened, err)
	}
	if first, second := <-keys, <-keys; first == "" || first != second {
		t.Fatalf("idempotency keys %q and %q", first, second)
	}
}

func TestOpenReturnsRefusalWithoutRetry(t *testing.T) {
	_, err := newScriptedClient(t, respondBusy, respondWith(http.StatusCreated, `{}`)).Open(t.Context(), OpenRequest{})
	var refusal *Error
	if !errors.As(err, &refusal) || refusal.Code != CodeBusy || refusal.RetryAfter != Duration(250*time.Millisecond) {
		t.Fatalf("error = %v", err)
	}
}

func TestRefusalAfterLostResponseIsIndeterminate(t *testing.T) {
	_, err := newScriptedClient(t, dropConnection, respondBusy).Open(t.Context(), OpenRequest{IdempotencyKey: "k"})
	var indeterminate *IndeterminateError
	if !errors.As(err, &indeterminate) || indeterminate.IdempotencyKey != "k" || GetErrorCode(err) != "" {
		t.Fatalf("error = %v", err)
	}
}

func TestRefusedConnectionIsNotIndeterminate(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	c, _ := New(Config{Address: server.URL})
	_, err := c.Open(t.Context(), OpenRequest{})
	if !errors.As(err, new(*TransportError)) || errors.As(err, new(*IndeterminateError)) {
		t.Fatalf("error = %v", err)
	}
}

func formatMessage(cursor, decisionID string, eventType EventType, notAfter time.Time) string {
	data, _ := json.Marshal(Event{ID: decisionID + "." + string(eventType), Type: eventType, Decision: Decision{ID: decisionID, ExecuteNotAfter: notAfter}})
	return fmt.Sprintf("id: %s\nevent: %s\ndata: %s\n\n", cursor, eventType, data)
}

var respondUnauthorized = respondWith(http.StatusUnauthorized, `{"code":"unauthorized"}`)

// readEventIDs reads until the scripted server refuses the token.
func readEventIDs(t *testing.T, stream *Stream) (ids []string) {
	t.Helper()
	defer stream.Close()
	for {
		event, err := stream.Next()
		if GetErrorCode(err) == CodeUnauthorized {
			return ids
		} else if err != nil {
			t.Fatal(err)
		}
		ids = append(ids, event.ID)
	}
}

func TestStreamResumesAndFiltersExecutes(t *testing.T) {
	future, past := time.Now().Add(time.Hour), time.Now().Add(-time.Millisecond)
	first, cut := formatMessage("c1", "a", EventExecute, future), formatMessage("c2", "b", EventDecided, future)
	var noise strings.Builder
	for i := range 2*recentEventCount + 1 {
		noise.WriteString(formatMessage("c3", fmt.Sprint(i), EventDecided, future))
	}
	cursors := make(chan string, 1)
	c := newScriptedClient(t,
		respondWith(http.StatusOK, first+cut[:len(cut)-1]),
		respondBusy,
		func(writer http.ResponseWriter, request *http.Request) {
			cursors <- request.URL.Query().Get("cursor")
			_, _ = io.WriteString(writer, cut+cut+noise.String()+first+formatMessage("c4", "c", EventExecute, past)+": keepalive\nid: c5\n\n")
		},
		respondUnauthorized,
	)
	stream := c.NewStream(t.Context(), StreamOptions{Role: RoleController})
	ids := slices.DeleteFunc(readEventIDs(t, stream), func(id string) bool { return id[0] <= '9' })
	if expected := []string{"a.execute", "b.decided", "c.execute_expired"}; !slices.Equal(ids, expected) {
		t.Errorf("events %v, expected %v", ids, expected)
	}
	if resumedAt, final := <-cursors, stream.GetState().Cursor; resumedAt != "c1" || final != "c5" {
		t.Errorf("resumed at %q and ended at %q, expected c1 and c5", resumedAt, final)
	}
	if count := len(stream.recent.current) + len(stream.recent.previous); count > 2*recentEventCount {
		t.Errorf("%d event IDs retained", count)
	}

	saved, _ := json.Marshal(stream.GetState())
	var restored StreamState
	if err := json.Unmarshal(saved, &restored); err != nil {
		t.Fatal(err)
	}
	c = newScriptedClient(t, respondWith(http.StatusOK, first+formatMessage("c6", "d", EventExecute, future)), respondUnauthorized)
	if ids := readEventIDs(t, c.NewStream(t.Context(), StreamOptions{State: restored})); !slices.Equal(ids, []string{"d.execute"}) {
		t.Errorf("events after a restore: %v", ids)
	}
}

func TestExecuteLogForgetsOnlyExpiredIDs(t *testing.T) {
	now := time.Now()
	log := executeLog{notAfter: map[string]time.Time{"old": now.Add(-executeRetention - time.Second), "recent": now.Add(-executeRetention)}}
	if !log.add("new", now, now) || log.add("recent", now, now) || len(log.notAfter) != 2 {
		t.Fatalf("log = %v", log.notAfter)
	}
}

// silentTransport accepts every request and never sends a byte of the body.
type silentTransport struct{}

func (silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestStreamDetectsSilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(Config{Address: "127.0.0.1:1", HTTPClient: &http.Client{Transport: silentTransport{}}})
		ctx, cancel := context.WithTimeout(t.Context(), idleTimeout+time.Second)
		defer cancel()
		var causes []error
		stream := c.NewStream(ctx, StreamOptions{OnDisconnect: func(err error) { causes = append(causes, err) }})
		defer stream.Close()
		if _, err := stream.Next(); !errors.Is(err, context.DeadlineExceeded) || len(causes) != 1 || !errors.Is(causes[0], errIdle) {
			t.Fatalf("error %v after disconnects %v", err, causes)
		}
	})
}

// FuzzSSEReader checks that a truncated, fragmented stream yields a prefix of the whole stream's messages.
func FuzzSSEReader(f *testing.F) {
	f.Add([]byte("id: 1\r\ndata: a\r\ndata:b\r\n\r\n: keepalive\nid: 2\n\n"), uint(25))
	f.Add([]byte("data\n\ndata: {}\n\n"), uint(15))
	readAll := func(input io.Reader) (messages []string) {
		for reader := newSSEReader(input); ; {
			message, err := reader.readMessage()
			if err != nil {
				return messages
			}
			messages = append(messages, message.cursor+"\n"+string(message.data))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, cut uint) {
		whole := readAll(bytes.NewReader(input))
		truncated := readAll(iotest.OneByteReader(bytes.NewReader(input[:cut%uint(len(input)+1)])))
		if len(truncated) > len(whole) || !slices.Equal(truncated, whole[:len(truncated)]) {
			t.Fatalf("%q is not a prefix of %q", truncated, whole)
		}
	})
}

func TestInvalidUTF8IsRefusedBeforeSending(t *testing.T) {
	c := newScriptedClient(t, func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") })
	const text = "caf\xe9"
	_, actionErr := c.Open(t.Context(), OpenRequest{Action: text})
	_, memberErr := c.Plan(t.Context(), PlanRequest{Members: []string{"east", text}})
	_, voteErr := c.VoteWithNote(t.Context(), "d", VoteNo, text)
	_, cancelErr := c.Cancel(t.Context(), "d", text)
	for i, err := range []error{actionErr, memberErr, voteErr, cancelErr} {
		if GetErrorCode(err) != CodeInvalid {
			t.Errorf("call %d: error %v, expected %s", i, err, CodeInvalid)
		}
	}
}
