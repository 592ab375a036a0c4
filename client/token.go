package client

import (
	"context"
	"net/http"
)

// Scope is a permission of a token. Each one includes ScopeObserve.
type Scope string

// Scopes.
const (
	ScopeObserve    Scope = "observe"
	ScopeOperate    Scope = "operate"
	ScopeControl    Scope = "control"
	ScopeAdminister Scope = "administer"
)

// Token describes a bearer token.
type Token struct {
	Name   string  `json:"name" doc:"What records show as opened_by and cancelled_by."`
	Scopes []Scope `json:"scopes" enum:"observe,operate,control,administer"`
}

// DescribeToken returns the name and scopes of the client's own token.
func (c *Client) DescribeToken(ctx context.Context) (Token, error) {
	return fetch[Token](ctx, c, call{method: http.MethodGet, path: "/v1/token"})
}
