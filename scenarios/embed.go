// Package scenarios embeds the scenario files that ship with gonogo.
package scenarios

import "embed"

// Files holds NAME.yaml for each shipped scenario.
//
//go:embed *.yaml
var Files embed.FS
