package page

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var importPattern = regexp.MustCompile(`from "\./(.+)";`)

func TestScriptsHaveNoImportCycle(t *testing.T) {
	var visitScript func(importers []string, name string)
	visitScript = func(importers []string, name string) {
		if name == "alarm_types.js" {
			return // It is generated, and imports nothing.
		} else if slices.Contains(importers, name) {
			t.Fatalf("the imports %v lead back to %s", importers, name)
		}
		source, err := embeddedFiles.ReadFile("files/" + name)
		require.NoError(t, err)
		for _, match := range importPattern.FindAllSubmatch(source, -1) {
			visitScript(append(importers, name), string(match[1]))
		}
	}
	visitScript(nil, "app.js")
}
