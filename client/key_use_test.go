package client

import (
	"errors"
	"net/http"
	"slices"
	"testing"
)

func TestOnlyTheFirstSendOfANewKeyIsDeclaredNew(t *testing.T) {
	for name, test := range map[string]struct {
		request  OpenRequest
		expected []string
	}{
		"generated key": {OpenRequest{}, []string{"first", ""}},
		"new key":       {OpenRequest{IdempotencyKey: "k", IsNewKey: true}, []string{"first", ""}},
		"caller's key":  {OpenRequest{IdempotencyKey: "k"}, []string{"", ""}},
	} {
		keyUses := make(chan string, 2)
		recordKeyUse := func(handler http.HandlerFunc) http.HandlerFunc {
			return func(writer http.ResponseWriter, request *http.Request) {
				keyUses <- request.Header.Get(keyUseHeader)
				handler(writer, request)
			}
		}
		c := newScriptedClient(t, recordKeyUse(dropConnection), recordKeyUse(respondWith(http.StatusCreated, "{}")))
		if _, err := c.Open(t.Context(), test.request); err != nil {
			t.Fatal(err)
		}
		if sent := []string{<-keyUses, <-keyUses}; !slices.Equal(sent, test.expected) {
			t.Errorf("%s: %s was %q, expected %q", name, keyUseHeader, sent, test.expected)
		}
	}
}

func TestBusyIsCertainOnlyForANewKey(t *testing.T) {
	for _, isNewKey := range []bool{false, true} {
		_, err := newScriptedClient(t, respondBusy).Open(t.Context(), OpenRequest{IdempotencyKey: "k", IsNewKey: isNewKey})
		if errors.As(err, new(*IndeterminateError)) == isNewKey || (GetErrorCode(err) == CodeBusy) != isNewKey {
			t.Errorf("with IsNewKey %t, the error is %#v", isNewKey, err)
		}
	}
}
