package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"
)

// bodyDecoder checks a body as huma does for an HTTP request, against the same schema. It remembers the last valid body,
// since a controller mostly repeats one. It is not safe for concurrent use, and its callers must not modify what a T points to.
type bodyDecoder[T any] struct {
	schemas   huma.Registry
	schema    *huma.Schema
	lastData  []byte
	lastValue T
}

// newBodyDecoder requires that an operation with the body T is registered.
func newBodyDecoder[T any](schemas huma.Registry) bodyDecoder[T] {
	return bodyDecoder[T]{schemas: schemas, schema: schemas.Map()[huma.DefaultSchemaNamer(reflect.TypeFor[T](), "")]}
}

func (d *bodyDecoder[T]) decodeBody(data []byte) (value T, _ error) {
	if len(data) > 0 && bytes.Equal(data, d.lastData) {
		return d.lastValue, nil
	}
	var parsed any
	if err := unmarshalStrictly(data, &parsed); err != nil {
		return value, describeBodyError(&huma.ErrorDetail{Location: "body", Message: err.Error(), Value: string(data)})
	}
	var result huma.ValidateResult
	path := huma.NewPathBuffer(nil, 0)
	path.Push("body")
	if huma.Validate(d.schemas, d.schema, path, huma.ModeWriteToServer, parsed, &result); len(result.Errors) > 0 {
		return value, describeBodyError(result.Errors[0])
	}
	if err := json.Unmarshal(data, &value); err != nil {
		return value, describeBodyError(err)
	}
	d.lastData, d.lastValue = append(d.lastData[:0], data...), value
	return value, nil
}

func describeBodyError(cause error) error {
	return describeHumaError(http.StatusUnprocessableEntity, "validation failed", cause)
}
