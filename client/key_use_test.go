package client

import (
	"net/http"
	"slices"
	"testing"
)

func TestResendOfAGeneratedKeyIsARepeat(t *testing.T) {
	keyUses := make(chan string, 2)
	recordKeyUse := func(handler http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			keyUses <- request.Header.Get(keyUseHeader)
			handler(writer, request)
		}
	}
	c := newScriptedClient(t, recordKeyUse(dropConnection), recordKeyUse(respondWith(http.StatusCreated, "{}")))
	if _, err := c.Open(t.Context(), OpenRequest{}); err != nil {
		t.Fatal(err)
	}
	if sent, expected := []string{<-keyUses, <-keyUses}, []string{"first", "repeat"}; !slices.Equal(sent, expected) {
		t.Errorf("%s was %q, expected %q", keyUseHeader, sent, expected)
	}
}
