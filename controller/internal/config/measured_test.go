package config

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIEC104ErrorsNameTheCause(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/controller-iec104.yaml")
	require.NoError(t, err)
	text := string(content)
	c, err := parse(content)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"Q8": "open", "line14": "dead"}, c.Actions["energize line 14"].Require)
	for _, test := range []struct{ old, replacement, expected string }{
		{"      common_address: 1\n", "", "equipment.Q1.iec104.common_address: is required"},
		{"common_address: 1", "common_address: 65535", "from 1 to 65534"},
		{"common_address: 1", "common_address: 1\n      interrogation_group: 17", "17 is above 16"},
		{"127.0.0.1:2404", "127.0.0.1", "usually with port 2404"},
		{"127.0.0.1:2404", "localhost:2404", "are one server"},
		{"double_point: 101, value: off", "double_point: 101, value: 1", `expected on or off, got "1"`},
		{"double_point: 101, value: off", "double_point: 0, value: off", "from 1 to 16777215"},
		{"double_point: 101, value: off", "double_point: 101", "double_point 101 needs a value"},
		{"double_point: 101, value: off", "double_point: 101, single_point: 7, value: off", "needs exactly one of single_point"},
		{"double_point: 101, value: off", "double_point: 101, value: on", `"closed" and "open" can hold together`},
		{"double_command: 1001, value: off", "double_command: 1001, value: on", "have the same command"},
		{"double_command: 1001, value: off", "double_command: 1001", "command: needs a value"},
		{"double_command: 1001, value: off", "double_command: 1001, value: off, pulse: 200ms", "expected short or long"},
		{"double_command: 1001, value: off", "single_command: 1002, value: off", "the address 1002 is the command of Q1 too"},
		{"float_value: 401, max: 0.5", "float_value: 401, max: 9", `"dead" and "live" can hold together`},
		{"float_value: 401, max: 0.5", "float_value: 401", "needs min or max"},
		{"float_value: 401, max: 0.5", "float_value: 401, max: nan", "expected a decimal number"},
		{"float_value: 401, max: 0.5", "float_value: 401, min: 1, max: 0.5", "min 1 is above max 0.5"},
		{"float_value: 401, min: 9", "normalized_value: 401, min: 9", "the bound 9 is outside the point's values, -1 to 1"},
		{"    set: {Q1: closed}\n    require: {Q8: open}\n    require_before", "    require: {Q8: open}\n    require_before", "the action has no set"},
		{"require_before: {line14: dead}", "require_before: {Q8: open}", "Q8 is in require too"},
		{"set: {Q1: open}", "set: {line14: dead}", `position "dead" of line14 has no command`},
	} {
		require.Contains(t, text, test.old)
		_, err := parse([]byte(strings.Replace(text, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected, test.replacement)
	}
	_, err = parse([]byte(strings.ReplaceAll(text, "double_point: 102", "double_point: 101")))
	require.ErrorContains(t, err, "the address 101 is the status of Q1 too")
}

func parseModbusLine(ready, dead string) (*Config, error) {
	return parse([]byte(`{token_file: t, directory: d, actions: {a: {members: any, require: {line: dead}}}, equipment: {line: {modbus: {address: "h:502",
  ready: [` + ready + `], positions: {dead: {status: [{input_register: 1, ` + dead + `}]}, live: {status: [{input_register: 1, min: 0900}]}}}}}}`))
}

func TestModbusRegisterIsComparedWithItsRange(t *testing.T) {
	const healthBit = "{discrete_input: 0, value: 1}"
	for _, test := range []struct{ ready, dead, expected string }{
		{"", "max: 50", "a dead device whose points read 0 would match it"},
		{healthBit, "max: 900", "can hold together"},
		{healthBit, "min: -50, max: 50, signed: true", "can hold together"},
		{healthBit, "min: -50, max: 50", "the bound -50 is outside"},
		{healthBit, "max: 50, value: 0", "with no value and no mask"},
		{healthBit, "value: 0, signed: true", "signed applies only"},
		{"{discrete_input: 0, min: 1}", "max: 50", "apply to a register"},
	} {
		_, err := parseModbusLine(test.ready, test.dead)
		require.ErrorContains(t, err, test.expected, test.dead)
	}
	c, err := parseModbusLine(healthBit, "max: 50")
	require.NoError(t, err)
	dead, live := c.Equipment["line"].Modbus.Positions["dead"].Status[0], c.Equipment["line"].Modbus.Positions["live"].Status[0]
	signed := Condition{Range: Range{Min: new(Bound(-50)), Max: new(Bound(50))}, IsSigned: true}
	for value, expected := range map[uint16][3]bool{
		50: {true, false, true}, 51: {}, 899: {}, 900: {false, true, false}, 65536 - 50: {false, true, true}, AllOnes: {false, false, true},
	} {
		require.Equal(t, expected, [3]bool{dead.IsMetBy(value), live.IsMetBy(value), signed.IsMetBy(value)}, value)
	}
}
