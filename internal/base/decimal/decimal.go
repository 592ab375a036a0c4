// Package decimal reads users' numbers in base 10, or refuses them. The flag and YAML libraries would
// read 0365 as 245, and the latter 1.825 as the integer 1.
package decimal

import (
	"fmt"
	"strconv"
	"strings"
)

// NormalizeInteger returns the whole number in text without leading zeros, which every parser reads alike.
func NormalizeInteger(text string) (string, error) {
	if value, err := strconv.ParseInt(text, 10, 64); err == nil {
		return strconv.FormatInt(value, 10), nil
	}
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return strconv.FormatUint(value, 10), nil
	}
	return "", newIntegerError(text)
}

func parseInt(text string) (int, error) {
	value, err := strconv.Atoi(text)
	if err != nil {
		return 0, newIntegerError(text)
	}
	return value, nil
}

func newIntegerError(text string) error {
	return fmt.Errorf("%.80q is not a whole decimal number without separators, or is too large", text)
}

// ParseFloat accepts an exponent. It refuses hexadecimal digits, separators, infinity and NaN.
func ParseFloat(text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || strings.Trim(text, "0123456789+-.eE") != "" {
		return 0, fmt.Errorf("%.80q is not a decimal number", text)
	}
	return value, nil
}
