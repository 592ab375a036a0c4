package config

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const shippedPath = "../../../deploy/controller.yaml"

func readShipped(t testing.TB) string {
	content, err := os.ReadFile(shippedPath)
	require.NoError(t, err)
	return string(content)
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	c, err := Load(shippedPath)
	require.NoError(t, err)
	require.Equal(t, []string{"../../../deploy/controller.token", "", "/var/lib/gonogo-controller"}, []string{c.TokenFile, c.CAFile, c.Directory})
	require.Equal(t, 5*time.Second, c.Equipment["Q1"].OperateTimeout)
	require.Equal(t, Location{TableHoldingRegister, 0}, c.Equipment["Q8"].Modbus.Positions["open"].Command.GetLocation())
}

func TestFilesAsEditorsSaveThemAreEqual(t *testing.T) {
	text := readShipped(t)
	expected, err := parse([]byte(text))
	require.NoError(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for name, variant := range map[string]string{
		"BOM and CRLF":   "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16":         utf16,
		"document marks": "---\n" + text + "---\n",
		"letter case":    strings.Replace(text, "close tie 14:", "Close  TIE 14:", 1),
		"empty lines":    strings.TrimSpace(strings.ReplaceAll(text, "\n", "  \n\n")),
	} {
		actual, err := parse([]byte(variant))
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestNumbersAndNamesAreReadAsWritten(t *testing.T) {
	c, err := parse([]byte(strings.NewReplacer("coil: 1,", "coil: 0017,", "Q1", "052", "closed", "on").Replace(readShipped(t))))
	require.NoError(t, err)
	require.Equal(t, Location{TableCoil, 17}, c.Equipment["052"].Modbus.Positions["on"].Command.GetLocation())
}

func TestOwnKeyOverridesAMergedOne(t *testing.T) {
	c, err := parse([]byte(strings.NewReplacer("set: {Q1: closed}", "set: &close {52: closed}", "set: {Q1: open}", "set: {<<: *close, 52: open}", "Q1", "52").Replace(readShipped(t))))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"52": "open"}, c.Actions["open tie 14"].Set)
}

func TestErrorsNameTheCause(t *testing.T) {
	text := readShipped(t)
	for _, test := range []struct{ old, replacement, expected string }{
		{text, "", "token_file: is required"},
		{"actions:", "---\nactions:", "one YAML document"},
		{"require: {Q8: open}", "require:", "actions.close tie 14.require: line 39 has no value"},
		{"unit: 2", "unit:", "equipment.Q8.modbus.unit: line 25 has no value"},
		{"pulse: 200ms", "pulse: ", "positions.open.command.pulse: line 16 has no value"},
		{"{coil: 0, value: 1, pulse: 200ms}", "{coil: 1, value: 0}", `writes 0 to coil 1, which is the command for position "open" of Q1`},
		{"require:", "null:", `line 39: the key "null" is not a name`},
		{"require:", "~:", `line 39: the key "~" is not a name`},
		{"require:", "requires:", "field requires not found"},
		{"  open tie 14:", "  close tie 14:", `"close tie 14" already defined`},
		{"  open tie 14:", "  Close tie 14:", "only in letter case"},
		{"set: {Q1: open}", "", "actions.open tie 14: needs set or require"},
		{"set: {Q1: open}", "max_skew: 3s\n    set: {Q1: open}", "open tie 14.max_skew: 3s is outside the range 0s to 2s"},
		{"set: {Q1: open}", "set: {Q2: open}", `no equipment is named "Q2"`},
		{"require: {Q8: open}", "require: {Q8: }", `Q8 has the positions ["closed" "open"], and not ""`},
		{"command: {coil: 0, value: 1, pulse: 200ms}", "", `position "open" of Q1 has no command`},
		{"operate_timeout: 8s", "simulated: {}", "equipment.Q8: needs exactly one of modbus, iec104 and simulated"},
		{"8s", "-8s", "operate_timeout: -8s is outside"},
		{"8s", "8", "cannot unmarshal !!int `8` into time.Duration"},
		{":5020", "", "address: expected host:port"},
		{"unit: 1", "unit: 256", "unit: 256 is above 255"},
		{"coil: 0", "coil: 400001", `expected a number from 0 to 65535, got "400001"`},
		{"coil: 0", "discrete_input: 0", "discrete_input 0 is read-only"},
		{"coil: 0", "coil: 0, holding_register: 0", "needs exactly one of"},
		{"coil: 0, value: 1", "coil: 0", "coil 0 needs a value"},
		{"coil: 0, value: 1", "coil: 0, value: 2", "coil 0 is 0 or 1, and not 2"},
		{"coil: 0, value: 1", "coil: 0, value: 0", "a pulse ends by writing 0"},
		{"coil: 1,", "coil: 0,", `"closed" and "open" have the same command`},
		{"members: [north, east]", "", "actions.close tie 14.members: must list every station"},
		{"[north, east]", "[north]", "must list every station"},
		{"[north, east]", "north east", "must list every station"},
		{"[north, east]", "[north, north]", "has a name twice"},
		{"[north, east]", "north,east,", "has an empty name"},
		{"[north, east]", "[north, east, ~]", "has no value"},
		{"[north, east]", "{north: east}", "cannot unmarshal"},
		{"  open tie 14:", "  Commissioning:", "reserved for tests"},
		{"unit: 2", "", "equipment.Q8.modbus.unit: is required"},
		{"unit: 2", "unit: 0", "would command every unit"},
		{"127.0.0.1:5020", "0.0.0.0:5020", "address: expected host:port"},
		{"127.0.0.1:5020", "localhost:5020", "are one server"},
		{"127.0.0.1:5020", "127.0.0.1:05020", "are one server"},
		{"mask: 0x3, value: 1", "mask: 0x3, value: 0", "Q8.modbus.positions.open.status: a dead device"},
		{"mask: 0x3", "mask: 0x2", "lacks bits of value 0x1"},
		{"mask: 0x3, value: 2", "mask: 0x4, value: 4", `"closed" and "open" can hold together`},
	} {
		_, err := parse([]byte(strings.Replace(text, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestDevicesOfOneUnitNeedTheirOwnCommandsAndContacts(t *testing.T) {
	const device = `{modbus: {address: "gateway:502", unit: 1, positions: {
  open: {status: [{input_register: 0, mask: %[1]d, value: 0}, {input_register: 0, mask: 0x100, value: 0x100}]},
  closed: {command: {holding_register: 0, value: %[2]d}, status: [{input_register: 0, mask: %[1]d, value: %[1]d}]}}}}`
	parseDevices := func(secondMask, secondCommand int) error {
		_, err := parse(fmt.Appendf(nil, "token_file: t\ndirectory: d\nactions: {a: {members: any, set: {Q1: closed}}}\nequipment: {Q1: %s, Q2: %s}",
			fmt.Sprintf(device, 1, 1), fmt.Sprintf(device, secondMask, secondCommand)))
		return err
	}
	require.NoError(t, parseDevices(2, 2))
	require.ErrorContains(t, parseDevices(3, 2), "equipment.Q2.modbus.positions: its status shows the position of Q1")
	require.ErrorContains(t, parseDevices(2, 1), `is the command for position "closed" of Q1`)
}

func TestOnlyDeviceOfAServerNeedsNoUnit(t *testing.T) {
	c, err := parse([]byte(strings.Replace(readShipped(t), "5020\n      unit: 2", "5021", 1)))
	require.NoError(t, err)
	require.EqualValues(t, defaultUnit, *c.Equipment["Q8"].Modbus.Unit)
}

func TestActionAcceptsOnlyItsWholeGroup(t *testing.T) {
	for _, test := range []struct{ members, group, expectedError string }{
		{"[north, east]", "east,north", ""},
		{"north,  east", "east,north", ""},
		{"[007, \"e\u0301 b\"]", "007,\u00e9  b", ""},
		{"any", "south,west", ""},
		{"[north, east, west]", "east,north", "lacks members of the action: west"},
		{"[north, east]", "east,north,west", "not members of the action: west"},
		{"[north, east]", "East,north", "lacks members of the action: east"},
	} {
		c, err := parse([]byte(strings.Replace(readShipped(t), "[north, east]", test.members, 1)))
		require.NoError(t, err)
		if err = c.Actions["close tie 14"].Members.CheckGroup(strings.Split(test.group, ",")); test.expectedError == "" {
			require.NoError(t, err, test.members)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func FuzzAcceptedActionsNameDefinedPositions(f *testing.F) {
	f.Add([]byte(readShipped(f)))
	f.Fuzz(func(t *testing.T, content []byte) {
		c, err := parse(content)
		if err != nil {
			return
		}
		for _, action := range c.Actions {
			for name, position := range action.Set {
				require.Contains(t, c.Equipment[name].listPositions(), position)
			}
		}
	})
}
