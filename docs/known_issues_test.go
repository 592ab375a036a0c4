package docs_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	declaredKnownIssue = regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
	listedKnownIssue   = regexp.MustCompile("`(TestKnownIssue\\w+)`")
)

func findNames(pattern *regexp.Regexp, content []byte) (names []string) {
	for _, match := range pattern.FindAllSubmatch(content, -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func TestEachOpenBugHasATestAnEntryAndALineInTheReadme(t *testing.T) {
	files := os.DirFS("..")
	var declared []string
	require.NoError(t, fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(files, name)
		declared = append(declared, findNames(declaredKnownIssue, source)...)
		return err
	}))
	details, err := fs.ReadFile(files, "docs/reference/known-issues.md")
	require.NoError(t, err)
	require.ElementsMatch(t, declared, findNames(listedKnownIssue, details))

	readme, err := fs.ReadFile(files, "README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	require.Equal(t, strings.Count(string(details), "\n- "), strings.Count(section, "\n- "), "lines in the README's known issues")
}
