// Package fixedseed is imported by tests that use rapid, so that they draw the same cases in every run.
// The flag -rapid.seed=0 draws new ones.
package fixedseed

import (
	"flag"

	_ "pgregory.net/rapid" // It defines the flag.
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
