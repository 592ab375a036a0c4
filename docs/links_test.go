// Package docs_test checks the Markdown files of the repository.
package docs_test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// droppedFromAnchors matches the characters of a heading that its anchor omits.
var droppedFromAnchors = regexp.MustCompile(`[^\p{L}\p{N} _-]`)

type page struct {
	anchors map[string]bool
	links   []string
}

func parsePage(source []byte) (page, error) {
	parsed := page{anchors: map[string]bool{}}
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err := ast.Walk(root, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			title := droppedFromAnchors.ReplaceAllString(strings.ToLower(string(node.Lines().Value(source))), "")
			parsed.anchors[strings.ReplaceAll(title, " ", "-")] = true
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		}
		return ast.WalkContinue, nil
	})
	return parsed, err
}

// findBrokenLinks returns the relative links in files whose target or anchor does not exist.
func findBrokenLinks(t *testing.T, files fs.FS) (brokenLinks []string) {
	pages := map[string]page{}
	require.NoError(t, fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		source, err := fs.ReadFile(files, name)
		if err == nil {
			pages[name], err = parsePage(source)
		}
		return err
	}))
	for name, parsed := range pages {
		for _, link := range parsed.links {
			address, err := url.Parse(link)
			require.NoError(t, err, name)
			if address.IsAbs() {
				continue
			}
			target := name
			if address.Path != "" {
				target = path.Join(path.Dir(name), address.Path)
			}
			if _, err := fs.Stat(files, target); err != nil || address.Fragment != "" && !pages[target].anchors[address.Fragment] {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", name, link))
			}
		}
	}
	return brokenLinks
}

func TestEveryRelativeLinkHasATarget(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS("..")) {
		t.Errorf("broken link in %s", link)
	}
}

func TestMissingFilesAndAnchorsAreFound(t *testing.T) {
	files := fstest.MapFS{
		"a.md":     {Data: []byte("# One `max_risk`, or two?\n[1](sub/b.md#b) [2](sub/b.md#c) [3](c.md) [4](#one-max_risk-or-two) `[5](code.md)`")},
		"sub/b.md": {Data: []byte("# B\n\n| x |\n|---|\n| [1](../a.md) [2](a.md) [3](https://example.com/#c) |")},
	}
	require.ElementsMatch(t, []string{"a.md: sub/b.md#c", "a.md: c.md", "sub/b.md: a.md"}, findBrokenLinks(t, files))
}
