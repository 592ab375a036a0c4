package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// FindHistoryPart returns the first of path, path with ".2" before its extensions, ".3" and so on
// that does not exist, and the earlier ones that do. A host that rejoins a run writes there.
func FindHistoryPart(path string) (freePath string, earlierParts []string) {
	directory, name := filepath.Split(path)
	stem, _, _ := strings.Cut(name, ".")
	for freePath = path; ; freePath = fmt.Sprintf("%s%s.%d%s", directory, stem, len(earlierParts)+1, name[len(stem):]) {
		if info, err := os.Stat(freePath); err != nil || !info.Mode().IsRegular() {
			return freePath, earlierParts
		}
		earlierParts = append(earlierParts, freePath)
	}
}
