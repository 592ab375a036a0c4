package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

// The first send is lost, so the second no longer has a new key.
func TestOpenNamesItsStationAfterALostSend(t *testing.T) {
	requests := make(chan OpenRequest, maxAttempts)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body OpenRequest
		_ = json.NewDecoder(request.Body).Decode(&body) // A request for the status has none.
		switch {
		case request.Method == http.MethodGet:
			_ = json.NewEncoder(writer).Encode(Status{Station: "north"})
		case request.Header.Get(keyUseHeader) != "":
			panic(http.ErrAbortHandler)
		case body.AfterRefusal == "":
			writer.WriteHeader(http.StatusBadRequest)
			_ = json.NewEncoder(writer).Encode(Error{Code: CodeInvalid, Field: "members", RefusalID: "r1"})
		default:
			requests <- body
			_ = json.NewEncoder(writer).Encode(Decision{ID: "opened"})
		}
	}))
	defer server.Close()
	c, err := New(Config{Address: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := c.Open(t.Context(), OpenRequest{Members: []string{"east", "west"}, Action: "close tie"}); err != nil || opened.ID != "opened" {
		t.Fatalf("Open returned %+v and %v, expected the decision", opened, err)
	}
	if last := <-requests; !slices.Equal(last.Members, []string{"east", "west", "north"}) || last.AfterRefusal != "r1" {
		t.Errorf("the last request has members %v and after_refusal %q, expected north too and r1", last.Members, last.AfterRefusal)
	}
}
