package config

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Number is a Modbus address or value.
type Number uint16

// UnmarshalYAML reads leading zeros as decimal, as manuals mean them. YAML would read 0017 as 15.
func (n *Number) UnmarshalYAML(node *yaml.Node) error {
	value, err := parseNumber(node, 0, math.MaxUint16)
	*n = Number(value)
	return err
}

func parseNumber(node *yaml.Node, minValue, maxValue uint64) (uint64, error) {
	base := 10
	if strings.ContainsAny(node.Value, "xXbB") {
		base = 0
	}
	value, err := strconv.ParseUint(node.Value, base, 64)
	if err != nil || value < minValue || value > maxValue {
		return 0, fmt.Errorf("line %d: expected a number from %d to %d, got %q", node.Line, minValue, maxValue, node.Value)
	}
	return value, nil
}

// AllOnes is what many devices report for a register with no valid value.
const AllOnes = math.MaxUint16

// Table is one of the four address spaces of Modbus.
type Table string

// Tables.
const (
	TableCoil            Table = "coil"
	TableDiscreteInput   Table = "discrete_input"
	TableHoldingRegister Table = "holding_register"
	TableInputRegister   Table = "input_register"
)

// IsBit reports whether the table holds single bits.
func (t Table) IsBit() bool { return t == TableCoil || t == TableDiscreteInput }

// Location is a zero-based address in a table.
type Location struct {
	Table   Table
	Address uint16
}

func (l Location) String() string { return fmt.Sprintf("%s %d", l.Table, l.Address) }

// Point is a value at a location. In a valid one, exactly one location is set.
type Point struct {
	Coil            *Number `yaml:"coil"`
	DiscreteInput   *Number `yaml:"discrete_input"`
	HoldingRegister *Number `yaml:"holding_register"`
	InputRegister   *Number `yaml:"input_register"`
	Value           *Number `yaml:"value"`
}

func (p Point) listLocations() (locations []Location) {
	for table, address := range map[Table]*Number{
		TableCoil: p.Coil, TableDiscreteInput: p.DiscreteInput, TableHoldingRegister: p.HoldingRegister, TableInputRegister: p.InputRegister,
	} {
		if address != nil {
			locations = append(locations, Location{table, uint16(*address)})
		}
	}
	return locations
}

// GetLocation requires a valid point.
func (p Point) GetLocation() Location { return p.listLocations()[0] }

// IsMetBy reports whether the condition holds for the value at its location.
func (c Condition) IsMetBy(value uint16) bool {
	switch {
	case c.Value != nil:
		return Number(value)&c.getMask() == *c.Value
	case c.IsSigned:
		return c.getInterval().contains(float64(int16(value)))
	default:
		return value != AllOnes && c.getInterval().contains(float64(value))
	}
}

// ListNonzeroConditions returns the conditions that the points of a dead device, which a gateway may report as 0, cannot meet.
func ListNonzeroConditions(conditions []Condition) []Condition {
	return slices.DeleteFunc(slices.Clone(conditions), func(c Condition) bool { return c.IsMetBy(0) })
}

func (c Condition) getMask() Number {
	if c.Mask == nil {
		return math.MaxUint16
	}
	return *c.Mask
}

// excludes reports whether c and other cannot hold together.
func (c Condition) excludes(other Condition) bool {
	if c.GetLocation() != other.GetLocation() {
		return false
	}
	if c.Value != nil && other.Value != nil {
		return (*c.Value^*other.Value)&c.getMask()&other.getMask() != 0
	}
	for value := range math.MaxUint16 + 1 {
		if c.IsMetBy(uint16(value)) && other.IsMetBy(uint16(value)) {
			return false
		}
	}
	return true
}

// listExcluding returns the conditions of status that cannot hold together with other.
func listExcluding[C any](status, other []C, excludes func(C, C) bool) []C {
	return slices.DeleteFunc(slices.Clone(status), func(c C) bool {
		return !slices.ContainsFunc(other, func(o C) bool { return excludes(c, o) })
	})
}
