package decimal

import (
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

// ParseYAML keeps each number as the text that was written, so that a name such as 007 stays whole.
// Decode its nodes with DecodeYAMLNode.
func ParseYAML(content []byte) (*ast.File, error) {
	tokens := lexer.Tokenize(string(content))
	for _, scanned := range tokens {
		switch scanned.Type {
		case token.IntegerType, token.BinaryIntegerType, token.OctetIntegerType, token.HexIntegerType, token.FloatType, token.InfinityType, token.NanType:
			scanned.Type = token.StringType
		default:
		}
	}
	return parser.Parse(tokens, 0)
}

// DecodeYAMLNode refuses unknown keys. The numbers in target must have the type int or float64.
func DecodeYAMLNode(node ast.Node, target any) error {
	return yaml.NodeToValue(node, target, yaml.Strict(), newNumberOption(parseInt), newNumberOption(ParseFloat))
}

// UnmarshalYAML decodes the first document in content, if there is one.
func UnmarshalYAML(content []byte, target any) error {
	file, err := ParseYAML(content)
	if err != nil {
		return err
	}
	for _, document := range file.Docs {
		if document.Body != nil && document.Body.Type() != ast.DirectiveType {
			return DecodeYAMLNode(document.Body, target)
		}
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
