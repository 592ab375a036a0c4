// Package access decides who may call a node's API: named tokens with scopes, their file, and the
// handling of refused attempts.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// DefaultName is the name of the token in api.token_file, which has every scope.
const DefaultName = "default"

const maxNameBytes = 64

// Scope is a permission.
type Scope string

// Scopes. Each one includes ScopeObserve, and no other.
const (
	// ScopeObserve reads decisions, events, status and metrics, and asks for plans.
	ScopeObserve Scope = "observe"
	// ScopeOperate opens and cancels decisions, and acknowledges alarms.
	ScopeOperate Scope = "operate"
	// ScopeControl votes, cancels at a station, receives execute and reports results.
	ScopeControl Scope = "control"
	// ScopeAdminister drains the node.
	ScopeAdminister Scope = "administer"
)

var allScopes = []Scope{ScopeObserve, ScopeOperate, ScopeControl, ScopeAdminister}

// Token is what a node stores of a bearer token.
type Token struct {
	Name   string  `yaml:"name"`
	Scopes []Scope `yaml:"scopes,flow"`
	// Digest is the secret's SHA-256, in hexadecimal.
	Digest string `yaml:"sha256"`
}

func computeDigest(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// NewDefaultToken returns the token with DefaultName.
func NewDefaultToken(secret string) Token {
	return Token{Name: DefaultName, Scopes: allScopes, Digest: computeDigest(secret)}
}

// GenerateToken returns a new token and its secret.
func GenerateToken(name string, scopes []Scope) (token Token, secret string, err error) {
	secret = rand.Text()
	token = Token{Name: name, Scopes: scopes, Digest: computeDigest(secret)}
	return token, secret, token.validate()
}

// HasScope reports whether the token permits scope.
func (t *Token) HasScope(scope Scope) bool {
	return scope == ScopeObserve || slices.Contains(t.Scopes, scope)
}

func (t *Token) validate() error {
	// Records join a token's name and a centre's with @.
	isForbidden := func(r rune) bool { return r == '@' || r == utf8.RuneError || !unicode.IsPrint(r) }
	digest, err := hex.DecodeString(t.Digest)
	switch {
	case t.Name == "" || len(t.Name) > maxNameBytes || t.Name != strings.TrimSpace(t.Name) || strings.ContainsFunc(t.Name, isForbidden):
		return fmt.Errorf("name %.80q is not 1 to %d bytes of printable text with no @ and no outer spaces", t.Name, maxNameBytes)
	case t.Name == DefaultName:
		return fmt.Errorf("name %q is reserved for the token in api.token_file", t.Name)
	case len(t.Scopes) == 0:
		return fmt.Errorf("token %q has no scopes, expected some of %v", t.Name, allScopes)
	case err != nil || len(digest) != sha256.Size:
		return fmt.Errorf("sha256 of token %q is not %d hexadecimal digits", t.Name, 2*sha256.Size)
	}
	for _, scope := range t.Scopes {
		if !slices.Contains(allScopes, scope) {
			return fmt.Errorf("scope %.40q of token %q is not one of %v", scope, t.Name, allScopes)
		}
	}
	return nil
}
