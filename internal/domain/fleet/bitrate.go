package fleet

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
)

// Decimal units of BitRate.
const (
	Kbit BitRate = 1000
	Mbit         = 1000 * Kbit
	Gbit         = 1000 * Mbit

	maxBitRate = 1_000_000 * Gbit
)

var bitRateUnits = []struct {
	prefix string
	size   BitRate
}{{"G", Gbit}, {"M", Mbit}, {"k", Kbit}, {"", 1}}

// ParseBitRate reads a positive rate such as "256kbit", "1.5 Mbit/s" or "1Gbps", in any letter case.
func ParseBitRate(text string) (BitRate, error) {
	number, unit := splitUnit(text)
	value, err := strconv.ParseFloat(number, 64)
	size := findBitRateUnit(unit)
	if err != nil || size == 0 {
		return 0, fmt.Errorf("invalid bit rate %q: expected a number and one of bit, kbit, Mbit or Gbit, such as 256kbit", text)
	}
	rate := math.Round(value * float64(size))
	if rate < 1 || rate > float64(maxBitRate) {
		return 0, fmt.Errorf("bit rate %q is outside the range 1bit to %v", text, maxBitRate)
	}
	return BitRate(rate), nil
}

// findBitRateUnit returns 0 for an unknown unit. "MBps" is unknown, because it usually means bytes.
func findBitRateUnit(unit string) BitRate {
	for _, candidate := range bitRateUnits {
		length := len(candidate.prefix)
		if len(unit) <= length || !strings.EqualFold(unit[:length], candidate.prefix) || unit[length:] == "Bps" {
			continue
		}
		switch strings.ToLower(unit[length:]) {
		case "bit", "bit/s", "bps":
			return candidate.size
		}
	}
	return 0
}

// splitUnit splits text at its first letter.
func splitUnit(text string) (number, unit string) {
	index := strings.IndexFunc(text, unicode.IsLetter)
	if index < 0 {
		index = len(text)
	}
	return strings.TrimSpace(text[:index]), strings.TrimSpace(text[index:])
}

// String uses the largest unit that divides the rate.
func (r BitRate) String() string {
	for _, unit := range bitRateUnits {
		if r != 0 && r%unit.size == 0 {
			return strconv.FormatInt(int64(r/unit.size), 10) + unit.prefix + "bit"
		}
	}
	return "0bit"
}

// MarshalText implements encoding.TextMarshaler.
func (r BitRate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Unlike ParseBitRate it accepts the zero value's text.
func (r *BitRate) UnmarshalText(text []byte) (err error) {
	if string(text) == BitRate(0).String() {
		*r = 0
		return nil
	}
	*r, err = ParseBitRate(string(text))
	return err
}
