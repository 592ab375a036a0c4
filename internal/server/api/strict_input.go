package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// strictJSONFormat refuses the bodies that encoding/json would silently alter.
var strictJSONFormat = huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: unmarshalStrictly}

func unmarshalStrictly(data []byte, value any) error {
	if refusal := checkBody(data); refusal != nil {
		return refusal
	}
	return json.Unmarshal(data, value)
}

// checkBody uses jsontext, which refuses duplicate names, invalid UTF-8 and unpaired surrogates.
func checkBody(data []byte) *decision.Error {
	_, err := jsontext.AppendFormat(nil, data)
	if err == nil {
		if refusal := checkValues(data); refusal != nil {
			return refusal
		}
		return checkExplicitZeros(data)
	}
	var field string
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok && syntaxError.Err != nil {
		field, _, _ = strings.Cut(strings.TrimPrefix(string(syntaxError.JSONPointer), "/"), "/")
		err = syntaxError.Err
	}
	return decision.NewError(decision.CodeInvalid, field, "invalid JSON: %v", err)
}

// maxBodyValues holds the largest equipment report. Validation keeps an error for each invalid value.
const maxBodyValues = 100_000

// nonNullFields change whether, when, how often or at which risk an action switches if they are absent, and validation takes null for that.
var nonNullFields = []string{"test", "execute_at", "cancel_time", "max_risk", "rounds", "retry_of", "idempotency_key"}

// checkValues requires valid JSON.
func checkValues(data []byte) *decision.Error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data))
	for valueCount := 0; valueCount <= maxBodyValues; {
		container, length := decoder.StackIndex(decoder.StackDepth())
		token, _ := decoder.ReadToken() // It fails only at the end.
		if token.Kind() == jsontext.KindInvalid {
			return nil
		}
		if isName := container == '{' && length%2 == 0; !isName && token.Kind() != ']' {
			valueCount++
		}
		if token.Kind() == 'n' && decoder.StackDepth() == 1 {
			if field := decoder.StackPointer().LastToken(); slices.Contains(nonNullFields, field) {
				return decision.NewError(decision.CodeInvalid, field, "is null; give a value or omit the field")
			}
		}
	}
	return decision.NewError(decision.CodeInvalid, "", "the body has more than the limit of %d JSON values", maxBodyValues)
}

// checkExplicitZeros refuses the times that the request types cannot tell from an absent field.
func checkExplicitZeros(data []byte) *decision.Error {
	var times struct {
		Deadline  *client.Duration `json:"deadline"`
		VoteTime  *client.Duration `json:"vote_time"`
		ExecuteAt *time.Time       `json:"execute_at"`
	}
	switch isDecoded := json.Unmarshal(data, &times) == nil; {
	case !isDecoded:
		return nil // Validation against the schema describes a wrong type better.
	case times.Deadline != nil && *times.Deadline == 0:
		return decision.NewError(decision.CodeInvalid, "deadline", "must be above 0s; omit it to get the shortest one")
	case times.VoteTime != nil && *times.VoteTime == 0:
		return decision.NewError(decision.CodeInvalid, "vote_time", "must be above 0s; omit it to get %v", decision.DefaultVoteTime)
	case times.ExecuteAt != nil && times.ExecuteAt.IsZero():
		return decision.NewError(decision.CodeInvalid, "execute_at", "%s is in the past", times.ExecuteAt.Format(time.RFC3339))
	default:
		return nil
	}
}

// requireUnambiguousQuery refuses the query strings of which net/url or huma would ignore a part.
func (s *server) requireUnambiguousQuery(ctx huma.Context, next func(huma.Context)) {
	request, writer := humago.Unwrap(ctx)
	if err := checkQuery(request.URL.RawQuery); err != nil {
		s.describeError(err).write(writer)
		return
	}
	next(ctx)
}

func checkQuery(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return decision.NewError(decision.CodeInvalid, "", "malformed query string (percent-encode each value): %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch values := query[name]; {
		case len(values) > 1:
			return decision.NewError(decision.CodeInvalid, name, "is given %d times", len(values))
		case !utf8.ValidString(values[0]):
			return decision.NewError(decision.CodeInvalid, name, "%.64q is not valid UTF-8", values[0])
		case values[0] == "" && name != "cursor" && name != "page_token": // These two are empty on the first request of a loop.
			return decision.NewError(decision.CodeInvalid, name, "is empty; give a value or omit the parameter")
		}
	}
	return nil
}
