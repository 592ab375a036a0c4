// Package display formats API responses for a terminal.
package display

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf16"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// Escape replaces characters that a terminal would interpret or hide with Go escape sequences.
func Escape(text string) string {
	return replaceNonGraphic(text, func(r rune) string { return strings.Trim(strconv.QuoteRuneToASCII(r), "'") })
}

// FormatJSON returns value as one line of JSON that is safe for a terminal. encoding/json alone leaves
// C1 controls and bidirectional overrides unescaped.
func FormatJSON(value any) (string, error) {
	encoded, err := json.Marshal(value)
	return replaceNonGraphic(string(encoded), func(r rune) (escaped string) {
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped += fmt.Sprintf(`\u%04x`, unit)
		}
		return escaped
	}) + "\n", err
}

func replaceNonGraphic(text string, escape func(rune) string) string {
	var result strings.Builder
	for _, r := range text {
		if strconv.IsGraphic(r) {
			result.WriteRune(r)
		} else {
			result.WriteString(escape(r))
		}
	}
	return result.String()
}

// table is text in aligned columns. Every cell is escaped.
type table [][]string

func (t *table) addRow(cells ...string) { *t = append(*t, cells) }

// addField adds a row unless value is empty.
func (t *table) addField(name, value string) {
	if value != "" {
		t.addRow(name, value)
	}
}

func (t table) format() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range t {
		cells := make([]string, len(row))
		for i, cell := range row {
			if cells[i] = Escape(cell); cell == "" {
				cells[i] = "-"
			}
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
	return text.String()
}

func formatOutcome(outcome client.Outcome) string {
	return strings.ToUpper(strings.ReplaceAll(string(outcome), "_", "-"))
}

func formatTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(timeLayout)
}

func formatDuration(d client.Duration) string {
	return time.Duration(d).Round(time.Millisecond).String()
}

// FormatPercent rounds down, so that only certainty is shown as 100%.
func FormatPercent(fraction float64) string {
	return strconv.FormatFloat(math.Floor(fraction*10_000+1e-6)/100, 'f', -1, 64) + "%"
}

func formatBound(rounds int) string {
	if rounds == 0 {
		return ""
	}
	return "1/" + strconv.Itoa(rounds)
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

// formatNames returns a list that the --members flag accepts.
func formatNames(names []string) string {
	quoted := make([]string, len(names))
	for i := range names {
		quoted[i] = fleet.JoinNames(names[i:i+1], ',')
	}
	return strings.Join(quoted, ", ")
}

func formatWithTime(value string, at time.Time) string {
	if at.IsZero() {
		return value
	}
	return value + " at " + formatTime(at)
}
