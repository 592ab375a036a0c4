package access

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestFileKeepsTokensAndNoSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	token, secret, err := GenerateToken("007: Zoë #2", []Scope{ScopeOperate})
	require.NoError(t, err)
	require.NoError(t, UpdateFile(path, func(tokens []Token) ([]Token, error) { return append(tokens, token), nil }))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.False(t, bytes.Contains(content, []byte(secret)), "presence of the secret")

	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o644))
	tokens, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, token, NewGuard(nil, tokens...).FindGrant(secret).Token, "token")

	require.NoError(t, UpdateFile(path, func(tokens []Token) ([]Token, error) { return tokens[:0], nil }))
	tokens, err = ReadFile(path)
	require.NoError(t, err)
	require.Zero(t, len(tokens), "count of tokens")
}

func TestEveryValidNameSurvivesTheFile(t *testing.T) {
	testutil.SkipIfShort(t)
	fragments := strings.Split(`| |?|-|:|#|&|*|!|>|<<|'|"|\|%|[|]|{|}|,|~|=|x|n|é|😀|1|0x1|1e3|.inf|null|true|---|...|`+"`", "|")
	fragments = append(fragments, "|")
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	for _, pattern := range []string{"%s%s", "%s %s", "%sx%s", "x%s%sx"} {
		tokenByName := map[string]Token{}
		for _, first := range fragments {
			for _, second := range fragments {
				if token, _, err := GenerateToken(fmt.Sprintf(pattern, first, second), []Scope{ScopeObserve}); err == nil {
					tokenByName[token.Name] = token
				}
			}
		}
		require.NoError(t, UpdateFile(path, func([]Token) ([]Token, error) { return slices.Collect(maps.Values(tokenByName)), nil }))
		tokens, err := ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, len(tokenByName), len(tokens), "count of tokens")
		for _, token := range tokens {
			require.Equal(t, tokenByName[token.Name], token, "token")
		}
	}
}

func TestInvalidFileIsRefusedWithTheCause(t *testing.T) {
	digest := computeDigest("a")
	for text, expected := range map[string]string{
		"a: b": "not a list of tokens",
		"- {name: a, scope: [observe], sha256: " + digest + "}":                                                          `unknown field "scope"`,
		"- {name: a, scopes: [root], sha256: " + digest + "}":                                                            `scope "root"`,
		"- {name: a, sha256: " + digest + "}":                                                                            "has no scopes",
		"- {name: a@b, scopes: [observe], sha256: " + digest + "}":                                                       "no @",
		"- {name: default, scopes: [observe], sha256: " + digest + "}":                                                   "reserved",
		"- {name: a, scopes: [observe], sha256: abc}":                                                                    "64 hexadecimal digits",
		"- {name: a, scopes: [observe], sha256: " + digest + "}\n- {name: b, scopes: [operate], sha256: " + digest + "}": "secret of another token",
	} {
		path := filepath.Join(t.TempDir(), "tokens.yaml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		if _, err := ReadFile(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", text, err, expected)
		}
	}
}

func TestOnlyChangedTokensAreRevoked(t *testing.T) {
	kept, changed := Token{"kept", []Scope{ScopeControl}, computeDigest("k")}, Token{"changed", []Scope{ScopeControl}, computeDigest("c")}
	guard := NewGuard(nil, NewDefaultToken("old"), kept, changed)
	grants := []*Grant{guard.FindGrant("old"), guard.FindGrant("k"), guard.FindGrant("c")}
	changed.Scopes = []Scope{ScopeObserve}
	guard.SetTokens([]Token{NewDefaultToken("new"), kept, changed})
	for index, expected := range []bool{true, false, true} {
		require.Equal(t, expected, grants[index].Revoked.Err() != nil, "revocation of "+grants[index].Name)
	}
	require.Nil(t, guard.FindGrant("old"), "grant of the old default token")
}

func TestFrequentRefusalsAreCountedDelayedAndNotLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		guard, startedAt := NewGuard(slog.New(slog.NewTextHandler(&log, nil))), time.Now()
		for range refusalBurst + 2 {
			guard.RecordRefusal(t.Context(), nil)
		}
		require.EqualValues(t, refusalBurst+2, guard.UnauthorizedCount.Load(), "count")
		require.Equal(t, refusalDelay, time.Since(startedAt), "delay")
		require.Equal(t, refusalBurst+1, strings.Count(log.String(), "\n"), "log lines")
		require.True(t, strings.HasSuffix(log.String(), "unlogged_refusals=1\n"), "mention of the unlogged refusal")
	})
}
