package report

import (
	"encoding/json"
	"fmt"
	"html/template"
	"strings"

	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

// figures is the JSON report, decoded. The page takes its numbers from here by key, so that it
// cannot define a figure differently.
type figures struct{ root any }

func newFigures(r *Report) (figures, error) {
	var f figures
	encoded, err := json.Marshal(r)
	if err == nil {
		err = json.Unmarshal(encoded, &f.root)
	}
	return f, err
}

// findNumber follows path, whose elements are object keys and array indexes.
func (f figures) findNumber(path []any) (value float64, dottedPath string, err error) {
	node := f.root
	for _, element := range path {
		dottedPath += "." + fmt.Sprint(element)
		object, _ := node.(map[string]any)
		array, _ := node.([]any)
		if index, isIndex := element.(int); isIndex && index < len(array) {
			node = array[index]
		} else {
			node = object[fmt.Sprint(element)]
		}
	}
	dottedPath = strings.TrimPrefix(dottedPath, ".")
	value, isNumber := node.(float64)
	if !isNumber {
		return 0, "", fmt.Errorf("the JSON report has no number at %s", dottedPath)
	}
	return value, dottedPath, nil
}

// listFunctions returns the template functions. Each takes a path and returns a data element that
// shows the number in one format and names its key.
func (f figures) listFunctions() template.FuncMap {
	formatScaled := func(scale float64, unit string) func(float64) string {
		return func(value float64) string { return fmt.Sprintf("%.1f%s", value/scale, unit) }
	}
	functions := template.FuncMap{}
	for name, format := range map[string]func(float64) string{
		"count":   func(value float64) string { return formatCount(uint64(value)) },
		"percent": display.FormatPercent, "bound": formatBound, "decimal": formatScaled(1, ""),
		"seconds": formatScaled(1, " s"), "milliseconds": formatScaled(1, " ms"),
		"kilobytes": formatScaled(1e3, " kB"), "megabytes": formatScaled(1e6, " MB"),
	} {
		functions[name] = func(path ...any) (template.HTML, error) {
			value, key, err := f.findNumber(path)
			return template.HTML(fmt.Sprintf(`<data data-key="%s" value="%v">%s</data>`, template.HTMLEscapeString(key), value, format(value))), err
		}
	}
	return functions
}
