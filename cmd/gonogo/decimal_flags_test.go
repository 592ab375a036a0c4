package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryNumericFlagIsDecimal(t *testing.T) {
	numericType, flagCount := regexp.MustCompile(`^(u?int|float|count)`), 0
	var visit func(command *cobra.Command)
	visit = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !numericType.MatchString(flag.Value.Type()) {
				return
			}
			flagCount++
			if err := flag.Value.Set("050"); err != nil || strings.Trim(flag.Value.String(), "[]") != "50" {
				t.Errorf("%s --%s 050 gives %s and %v, expected 50", command.CommandPath(), flag.Name, flag.Value, err)
			}
			for _, text := range []string{"0x10", "0b11", "0o17", "1_000", "0x1p-4", "NaN", "inf"} {
				if flag.Value.Set(text) == nil {
					t.Errorf("%s --%s accepts %s", command.CommandPath(), flag.Name, text)
				}
			}
		})
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	if visit(newRootCommand()); flagCount == 0 {
		t.Fatal("no numeric flag was found")
	}
}
