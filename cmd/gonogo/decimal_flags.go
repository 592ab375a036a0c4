package main

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
)

// requireDecimalFlags makes the numeric flags of command and its descendants read base 10 only.
func requireDecimalFlags(command *cobra.Command) {
	wrapValue := func(flag *pflag.Flag) {
		switch kind := strings.TrimPrefix(flag.Value.Type(), "u"); {
		case strings.HasPrefix(kind, "int"):
			flag.Value = &decimalValue{flag.Value, decimal.NormalizeInteger}
			// Help recognizes an empty default list only in the library's own types.
			flag.DefValue = strings.TrimSuffix(flag.DefValue, "[]")
		case strings.HasPrefix(kind, "float"):
			flag.Value = &decimalValue{flag.Value, func(text string) (string, error) {
				_, err := decimal.ParseFloat(text)
				return text, err
			}}
		}
	}
	command.Flags().VisitAll(wrapValue)
	command.PersistentFlags().VisitAll(wrapValue)
	for _, child := range command.Commands() {
		requireDecimalFlags(child)
	}
}

// decimalValue is the value of a flag that takes a number, or several separated by commas.
type decimalValue struct {
	pflag.Value
	normalize func(text string) (string, error)
}

func (v *decimalValue) Set(text string) (err error) {
	numbers := []string{text}
	if _, isList := v.Value.(pflag.SliceValue); isList {
		numbers = strings.Split(text, ",")
	}
	for index, number := range numbers {
		if numbers[index], err = v.normalize(number); err != nil {
			return err
		}
	}
	return v.Value.Set(strings.Join(numbers, ","))
}
