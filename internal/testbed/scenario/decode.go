package scenario

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// decoder walks the YAML tree and keeps the first error. It works on the tree, not on tagged
// structs, because range errors need a line number and a fault's defaults depend on its kind.
type decoder struct {
	overrides []*override
	anchors   map[string]ast.Node
	err       error
}

type override struct {
	path string
	node ast.Node
	used bool
}

// value is the YAML node at a dotted path. node is nil if the key is absent or null.
type value struct {
	decoder *decoder
	path    string
	node    ast.Node
	// origin locates the value, or its nearest present ancestor, for error messages.
	origin     string
	isOverride bool
}

// mapping tracks which keys of a YAML mapping were read, so that close can reject the rest.
type mapping struct {
	value
	entries   []*ast.MappingValueNode
	knownKeys []string
}

// parseDocument returns the body of a single YAML document, or nil if it is empty.
func (d *decoder) parseDocument(text string) (ast.Node, error) {
	body, err := decimal.ParseYAML([]byte(text))
	if syntax, isSyntax := errors.AsType[*yaml.SyntaxError](err); isSyntax {
		return nil, fmt.Errorf("line %d: %s", syntax.Token.Position.Line, syntax.Message)
	} else if body == nil {
		return nil, err
	}
	for _, node := range ast.Filter(ast.AnchorType, body) {
		anchor := node.(*ast.AnchorNode)
		d.anchors[anchor.Name.GetToken().Value] = anchor.Value
	}
	return body, nil
}

// getChild returns the value at v.path.key, from an override if there is one and from node otherwise.
func (v value) getChild(key string, node ast.Node) value {
	child := value{v.decoder, strings.TrimPrefix(v.path+"."+key, "."), node, v.origin, v.isOverride}
	if node != nil && !v.isOverride {
		child.origin = fmt.Sprintf("line %d", node.GetToken().Position.Line)
	}
	for _, o := range v.decoder.overrides {
		if o.path == child.path {
			child.node, child.origin, child.isOverride, o.used = o.node, "--set", true, true
		}
	}
	switch node := child.node.(type) {
	case *ast.AnchorNode:
		child.node = node.Value
	case *ast.AliasNode:
		name := node.Value.GetToken().Value
		if child.node = v.decoder.anchors[name]; child.node == nil {
			child.fail("alias %q has no anchor", name)
		}
	}
	if child.node != nil && child.node.Type() == ast.NullType {
		child.node = nil
	}
	return child
}

func (v value) fail(format string, args ...any) {
	if v.decoder.err != nil {
		return
	}
	message := fmt.Sprintf(format, args...)
	for _, prefix := range []string{v.path, v.origin} {
		if prefix != "" {
			message = prefix + ": " + message
		}
	}
	v.decoder.err = errors.New(message)
}

func (v value) isSet() bool { return v.node != nil }

func (v value) isList() bool { return v.isSet() && v.node.Type() == ast.SequenceType }

func (v value) readMapping() *mapping {
	m := &mapping{value: v}
	switch node := v.node.(type) {
	case nil:
	case *ast.MappingNode:
		m.entries = node.Values
	default:
		v.fail("expected a mapping of keys to values")
	}
	return m
}

func (m *mapping) get(key string) value {
	m.knownKeys = append(m.knownKeys, key)
	for _, entry := range m.entries {
		if entry.Key.GetToken().Value == key {
			return m.getChild(key, entry.Value)
		}
	}
	return m.getChild(key, nil)
}

// close rejects the keys that get was not called for.
func (m *mapping) close() {
	for _, entry := range m.entries {
		if key := entry.Key.GetToken().Value; !slices.Contains(m.knownKeys, key) {
			m.getChild(key, entry.Key).fail("unknown key %q; expected one of %s", key, strings.Join(m.knownKeys, ", "))
		}
	}
}

func (v value) readList() []value {
	if !v.isList() {
		if v.isSet() {
			v.fail("expected a list")
		}
		return nil
	}
	var items []value
	for index, node := range v.node.(*ast.SequenceNode).Values {
		items = append(items, v.getChild(strconv.Itoa(index), node))
	}
	return items
}

func (v value) readText(fallback string) string {
	if !v.isSet() {
		return fallback
	}
	if literal, ok := v.node.(*ast.LiteralNode); ok {
		return strings.TrimSpace(literal.Value.Value)
	}
	if _, ok := v.node.(ast.ScalarNode); !ok {
		v.fail("expected a single value")
		return fallback
	}
	return v.node.GetToken().Value
}

// readScalar parses v, or returns fallback if v is absent or invalid.
func readScalar[T any](v value, fallback T, expected string, parse func(string) (T, bool)) T {
	if !v.isSet() {
		return fallback
	}
	text := v.readText("")
	parsed, ok := parse(text)
	if !ok {
		v.fail("%q is not %s", text, expected)
		return fallback
	}
	return parsed
}

func (v value) readInt(fallback, low, high int) int {
	return readScalar(v, fallback, fmt.Sprintf("an integer from %d to %d", low, high), func(text string) (int, bool) {
		n, err := strconv.Atoi(text)
		return n, err == nil && low <= n && n <= high
	})
}

func (v value) readUint64(fallback uint64) uint64 {
	return readScalar(v, fallback, "a non-negative integer", func(text string) (uint64, bool) {
		n, err := strconv.ParseUint(text, 10, 64)
		return n, err == nil
	})
}

func (v value) readFloat(fallback, low, high float64) float64 {
	return readScalar(v, fallback, fmt.Sprintf("a number from %g to %g", low, high), func(text string) (float64, bool) {
		x, err := decimal.ParseFloat(text)
		return x, err == nil && low <= x && x <= high
	})
}

func (v value) readFraction(fallback float64) float64 { return v.readFloat(fallback, 0, 1) }

func (v value) readBool() bool {
	return readScalar(v, false, "true or false", func(text string) (bool, bool) {
		b, err := strconv.ParseBool(text)
		return b, err == nil
	})
}

func (v value) readDuration(fallback, low, high time.Duration) time.Duration {
	expected := fmt.Sprintf("a duration with a unit (such as 20s or 50ms) from %v to %v", low, high)
	return readScalar(v, fallback, expected, func(text string) (time.Duration, bool) {
		d, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
		return d, err == nil && low <= d && d <= high
	})
}

var bitRatePattern = regexp.MustCompile(`^([0-9.]+) ?([kmg]?)bit(?:/s)?$`)

func (v value) readBitRate(fallback fleet.BitRate) fleet.BitRate {
	return readScalar(v, fallback, "a rate (such as 256kbit or 4Mbit) from 1kbit to 1000Gbit", func(text string) (fleet.BitRate, bool) {
		match := bitRatePattern.FindStringSubmatch(strings.ToLower(text))
		if match == nil {
			return 0, false
		}
		rate, err := strconv.ParseFloat(match[1], 64)
		rate *= map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9}[match[2]]
		return fleet.BitRate(math.Round(rate)), err == nil && 1e3 <= rate && rate <= 1e12
	})
}

func readChoice[T ~string](v value, fallback T, choices ...T) T {
	return readScalar(v, fallback, fmt.Sprintf("one of %v", choices), func(text string) (T, bool) {
		choice := T(strings.ToLower(text))
		return choice, slices.Contains(choices, choice)
	})
}
