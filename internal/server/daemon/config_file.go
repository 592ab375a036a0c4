package daemon

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

const (
	maxConfigBytes    = 64 << 10
	defaultTokensFile = "tokens.yaml"
)

// WriteFile writes the configuration as YAML that LoadConfig reads.
func (c *Config) WriteFile(path string) error {
	content, err := yaml.MarshalWithOptions(c, access.QuoteStrings)
	if err != nil {
		return fmt.Errorf("encode configuration: %w", err)
	}
	return os.WriteFile(path, content, 0o644)
}

// LoadConfig reads and validates a configuration file. Relative paths in it are relative to the
// file. Each error names the file, the line and the cause.
func LoadConfig(path string) (Config, error) {
	file, err := parseConfigFile(path)
	if err != nil {
		return Config{}, err
	}
	return file.config, file.locateErrors(file.config.validate())
}

// configFile keeps the syntax tree, to find the line of a key.
type configFile struct {
	path   string
	root   ast.Node
	config Config
}

func parseConfigFile(path string) (*configFile, error) {
	content, err := readConfigText(path, maxConfigBytes)
	if err != nil {
		return nil, err
	}
	file := &configFile{path: path, config: DefaultConfig()}
	if file.root, err = decimal.ParseYAML(content); err != nil {
		return nil, file.locateErrors(err)
	}
	if file.root == nil {
		return nil, fmt.Errorf("%s: expected one YAML document with the keys station, fleet_file, key_file and data_directory", path)
	}
	if err := file.decodeKeys(); err != nil {
		return nil, err
	}
	config := &file.config
	config.API.TokensFile = cmp.Or(config.API.TokensFile, defaultTokensFile)
	for _, value := range []*string{
		&config.FleetFile, &config.KeyFile, &config.DataDirectory, &config.ScadaFile,
		&config.API.TokenFile, &config.API.TokensFile, &config.API.TLSCertificateFile, &config.API.TLSKeyFile,
	} {
		if *value != "" && !filepath.IsAbs(*value) {
			*value = filepath.Join(filepath.Dir(path), *value)
		}
	}
	return file, nil
}

func readConfigText(path string, maxBytes int) ([]byte, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), int64(maxBytes)+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s: larger than the limit of %d bytes", path, maxBytes)
	}
	return bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), nil
}

// decodeKeys decodes one top-level key at a time, because the library reports some errors, such as
// a malformed duration, without a position.
func (f *configFile) decodeKeys() error {
	mapping, isMapping := f.root.(*ast.MappingNode)
	if !isMapping {
		return fmt.Errorf("%s:%d: expected lines of the form \"key: value\"", f.path, f.root.GetToken().Position.Line)
	}
	var problems []error
	for _, pair := range mapping.Values {
		if key := pair.Key.String(); pair.Value.Type() == ast.NullType && (key == "api" || key == "log") {
			continue // These sections always apply, so an empty one omits nothing.
		}
		if err := decimal.DecodeYAMLNode(pair, &f.config); err != nil {
			problems = append(problems, &fieldError{field: pair.Key.String(), cause: err})
		} else if pair.Key.String() == "station" && pair.Value.Type() == ast.BoolType {
			// The library would read the name TRUE as true.
			f.config.Station = pair.Value.GetToken().Value
		}
	}
	return f.locateErrors(errors.Join(problems...))
}

// locateErrors prefixes each of the joined errors with the file and, if known, the line.
func (f *configFile) locateErrors(err error) error {
	if err == nil {
		return nil
	}
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		var problems []error
		for _, problem := range joined.Unwrap() {
			problems = append(problems, f.locateErrors(problem))
		}
		return errors.Join(problems...)
	}
	field, isField := errors.AsType[*fieldError](err)
	if mismatch, isMismatch := errors.AsType[*yaml.TypeError](err); isField && isMismatch && mismatch.Token != nil {
		// The library's message names Go types and fields.
		return fmt.Errorf("%s:%d: %s: expected %s, got %q",
			f.path, mismatch.Token.Position.Line, field.field, describeType(mismatch.DstType), mismatch.Token.Value)
	}
	if syntax, isSyntax := errors.AsType[yaml.Error](err); isSyntax && syntax.GetToken() != nil {
		return fmt.Errorf("%s:%d: %s", f.path, syntax.GetToken().Position.Line, syntax.GetMessage())
	}
	if isField {
		if line := findKeyLine(f.root, field.field); line > 0 {
			return fmt.Errorf("%s:%d: %w", f.path, line, err)
		}
	}
	return fmt.Errorf("%s: %w", f.path, err)
}

func describeType(expected reflect.Type) string {
	switch expected {
	case reflect.TypeFor[time.Duration]():
		return "a duration with a unit, such as 400ms"
	case reflect.TypeFor[int](), reflect.TypeFor[float64]():
		return "a number"
	case reflect.TypeFor[bool]():
		return "true or false"
	default:
		return "a " + expected.Kind().String()
	}
}

// findKeyLine returns the line of the dotted path under node, or 0 if it is absent.
func findKeyLine(node ast.Node, path string) int {
	mapping, isMapping := node.(*ast.MappingNode)
	if !isMapping {
		return 0
	}
	key, rest, isNested := strings.Cut(path, ".")
	for _, pair := range mapping.Values {
		switch {
		case pair.Key.String() != key:
		case isNested:
			return findKeyLine(pair.Value, rest)
		default:
			return pair.Key.GetToken().Position.Line
		}
	}
	return 0
}
