package decimal

import (
	"errors"
	"fmt"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

const maxNesting = 32

// ParseYAML returns the body of the only document in content, or nil if it is empty. It keeps each number as the text that was
// written, so that a name such as 007 stays whole. Decode its nodes with DecodeYAMLNode.
func ParseYAML(content []byte) (ast.Node, error) {
	tokens, err := selectDocument(lexer.Tokenize(string(content)))
	if err != nil {
		return nil, err
	}
	if err := checkNesting(tokens); err != nil {
		return nil, err
	}
	for _, scanned := range tokens {
		switch scanned.Type {
		case token.IntegerType, token.BinaryIntegerType, token.OctetIntegerType, token.HexIntegerType, token.FloatType, token.InfinityType, token.NanType:
			scanned.Type = token.StringType
		default:
		}
	}
	file, err := parser.Parse(tokens, 0)
	if err != nil {
		return nil, err
	}
	for _, document := range file.Docs {
		if document.Body != nil && document.Body.Type() != ast.DirectiveType {
			return document.Body, nil
		}
	}
	return nil, nil
}

// selectDocument removes the empty documents around the only other one. The parser would drop everything after an empty one.
func selectDocument(tokens token.Tokens) (token.Tokens, error) {
	var selected token.Tokens
	directiveLine, hasEnded := 0, false
	for _, scanned := range tokens {
		switch {
		case scanned.Type == token.DocumentHeaderType || scanned.Type == token.DocumentEndType:
			hasEnded = len(selected) > 0
		case scanned.Type == token.DirectiveType:
			directiveLine = scanned.Position.Line
		case scanned.Type == token.CommentType || scanned.Position.Line == directiveLine:
		case hasEnded:
			return nil, newSyntaxError(scanned, "expected one YAML document, found a second")
		default:
			selected = append(selected, scanned)
		}
	}
	return selected, nil
}

// checkNesting runs before the parser, whose memory grows with the square of the depth.
func checkNesting(tokens token.Tokens) error {
	flowDepth := 0
	for _, scanned := range tokens {
		switch scanned.Type {
		case token.SequenceStartType, token.MappingStartType:
			flowDepth++
		case token.SequenceEndType, token.MappingEndType:
			flowDepth--
		default:
		}
		// Each level of a block sequence takes two columns.
		if flowDepth > maxNesting || scanned.Type == token.SequenceEntryType && scanned.Position.Column > 2*maxNesting {
			return newSyntaxError(scanned, "nesting is deeper than the limit of %d levels", maxNesting)
		}
	}
	return nil
}

func newSyntaxError(at *token.Token, format string, arguments ...any) error {
	return &yaml.SyntaxError{Token: at, Message: fmt.Sprintf(format, arguments...)}
}

// DecodeYAMLNode refuses unknown keys, and keys and list items without a value. The numbers in target must have the type int or float64.
func DecodeYAMLNode(node ast.Node, target any) error {
	visitor := nodeVisitor{anchors: map[string]ast.Node{}}
	if ast.Walk(&visitor, node); visitor.err != nil {
		return visitor.err
	}
	return yaml.NodeToValue(node, target, yaml.Strict(), newNumberOption(parseInt), newNumberOption(ParseFloat))
}

// nodeVisitor keeps an error for the first missing value, and detaches each scalar.
type nodeVisitor struct {
	anchors map[string]ast.Node
	err     error
}

func (v *nodeVisitor) Visit(node ast.Node) ast.Visitor {
	if v.err != nil {
		return nil
	}
	switch node := node.(type) {
	case *ast.MappingValueNode:
		if isNull(node.Value) {
			v.err = newSyntaxError(node.Key.GetToken(), "%s: has no value; give one or remove the key", node.Key)
		}
		node.Value = v.detachScalar(node.Value)
	case *ast.SequenceNode:
		for index, item := range node.Values {
			if isNull(item) {
				v.err = newSyntaxError(item.GetToken(), "a list item has no value")
			}
			node.Values[index] = v.detachScalar(item)
		}
	}
	return v
}

// detachScalar returns a scalar, or an alias of one, with a token that is linked to no other. For each number
// the decoder formats all linked tokens, which would take quadratic time.
func (v *nodeVisitor) detachScalar(node ast.Node) ast.Node {
	resolved := node
	switch node := node.(type) {
	case *ast.AnchorNode:
		v.anchors[node.Name.GetToken().Value] = node.Value
	case *ast.AliasNode:
		resolved = v.anchors[node.Value.GetToken().Value]
	}
	scalar, isScalar := resolved.(*ast.StringNode)
	if !isScalar {
		return node
	}
	detached := *scalar.Token
	detached.Prev, detached.Next = nil, nil
	return ast.String(&detached)
}

func isNull(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.AnchorNode:
		return isNull(node.Value)
	case *ast.TagNode:
		return isNull(node.Value)
	default:
		return node == nil || node.Type() == ast.NullType
	}
}

// UnmarshalYAML decodes the only document in content, if there is one. An error is one line, which starts with [line:column] if those are known.
func UnmarshalYAML(content []byte, target any) error {
	body, err := ParseYAML(content)
	if body != nil {
		err = DecodeYAMLNode(body, target)
	}
	if err != nil {
		return errors.New(yaml.FormatError(err, false, false))
	}
	return nil
}

func newNumberOption[T int | float64](parse func(string) (T, error)) yaml.DecodeOption {
	return yaml.CustomUnmarshaler(func(target *T, source []byte) (err error) {
		var text string
		if UnmarshalYAML(source, &text) != nil {
			text = string(source) // A list or a mapping, which parse refuses.
		}
		*target, err = parse(text)
		return err
	})
}
