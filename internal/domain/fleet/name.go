package fleet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// MaxNameBytes limits the name of a station, a tower or a link class.
const MaxNameBytes = 128

// normalizeName makes names equal that only their encoding tells apart: it composes accents (NFC)
// and replaces each run of white space with one space.
func normalizeName(name string) string {
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

// validateName accepts printable text that a spreadsheet does not evaluate as a formula.
func validateName(name string) error {
	// Persian and the Indic scripts need the two joiners for correct spelling.
	isHidden := func(r rune) bool { return !unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r) }
	switch hiddenIndex := strings.IndexFunc(name, isHidden); {
	case strings.ContainsRune(name, utf8.RuneError):
		return errors.New("is not valid UTF-8; save the file as CSV UTF-8")
	case hiddenIndex >= 0:
		return fmt.Errorf("contains the non-printing character %U", []rune(name[hiddenIndex:])[0])
	case len(name) > MaxNameBytes:
		return fmt.Errorf("has %d bytes, above the limit of %d", len(name), MaxNameBytes)
	case strings.IndexAny(name, "=+-@") == 0:
		return fmt.Errorf("starts with %q, which a spreadsheet takes for a formula", name[:1])
	case name != strings.TrimSpace(name):
		return errors.New("starts or ends with white space")
	}
	return nil
}

// JoinNames formats names as one CSV record without a line ending, so that a name that contains
// separator or a quotation mark is quoted.
func JoinNames(names []string, separator rune) string {
	if len(names) == 0 {
		return "" // A csv.Writer allocates 4 kB, and most cells of an export are empty.
	}
	var record strings.Builder
	writer := csv.NewWriter(&record)
	writer.Comma = separator
	if err := writer.WriteAll([][]string{names}); err != nil {
		panic(err) // A strings.Builder never fails, so separator is invalid.
	}
	return strings.TrimSuffix(record.String(), "\n")
}
