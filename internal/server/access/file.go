package access

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
)

// maxFileBytes allows about 8,000 tokens.
const maxFileBytes = 1 << 20

// QuoteStrings makes a YAML encoder quote every string. By default it omits the quotes of some that
// do not read back, such as "? x" and "-.inf".
var QuoteStrings = yaml.CustomMarshaler(func(text string) ([]byte, error) { return strconv.AppendQuote(nil, text), nil })

// ReadFile returns the named tokens in path, or none if it is absent.
func ReadFile(path string) ([]Token, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case info.Mode().Perm()&0o002 != 0:
		return nil, fmt.Errorf("%s has mode %04o, which lets every user add a token; use 0644", path, info.Mode().Perm())
	case info.Size() > maxFileBytes:
		return nil, fmt.Errorf("%s has %d bytes, above the limit of %d", path, info.Size(), maxFileBytes)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return nil, err
	}
	var tokens []Token
	if err := decimal.UnmarshalYAML(content, &tokens); err != nil {
		return nil, fmt.Errorf("%s is not a list of tokens with name, scopes and sha256: %w", path, err)
	}
	for index := range tokens {
		tokens[index].Digest = strings.ToLower(tokens[index].Digest)
	}
	if err := validateTokens(tokens); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return tokens, nil
}

func validateTokens(tokens []Token) error {
	var problems []error
	isNameUsed, isDigestUsed := map[string]bool{}, map[string]bool{}
	for _, token := range tokens {
		switch err := token.validate(); {
		case err != nil:
			problems = append(problems, err)
		case isNameUsed[token.Name]:
			problems = append(problems, fmt.Errorf("two tokens are named %q", token.Name))
		case isDigestUsed[token.Digest]:
			problems = append(problems, fmt.Errorf("token %q has the secret of another token", token.Name))
		}
		isNameUsed[token.Name], isDigestUsed[token.Digest] = true, true
	}
	return errors.Join(problems...)
}

// UpdateFile replaces the tokens in path by the result of change, atomically. The file holds no secret,
// and is readable by every user.
func UpdateFile(path string, change func([]Token) ([]Token, error)) (err error) {
	// Replacing a symbolic link would leave the token in the file that other nodes share.
	if _, linkErr := os.Readlink(path); linkErr == nil {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("follow the symbolic link %s: %w", path, err)
		}
		path = target
	}
	// Creating the draft excludes a concurrent update, which could otherwise undo a revocation.
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; remove it unless another token command is running", err)
	} else if err != nil {
		return err
	}
	defer func() {
		if draft.Close(); err != nil {
			_ = os.Remove(draft.Name())
		}
	}()
	tokens, err := ReadFile(path)
	if err != nil {
		return err
	}
	if tokens, err = change(tokens); err != nil {
		return err
	}
	if err := errors.Join(validateTokens(tokens), yaml.NewEncoder(draft, QuoteStrings).Encode(tokens), draft.Chmod(0o644), draft.Sync()); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return errors.Join(os.Rename(draft.Name(), path), directory.Sync())
}
