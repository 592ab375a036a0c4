package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pelham-grid/gonogo/client"
)

const (
	maxOperateTimeout = 10 * time.Minute
	// MaxRequestTimeout is the execution window.
	MaxRequestTimeout = 2 * time.Second
)

const statusOverlapFormat = "the status of %q and %q can hold together; give one point a different value in each"

// problemList collects the defects of a file, each with the path of its key.
type problemList []error

// require adds a problem unless isValid, which it returns.
func (p *problemList) require(isValid bool, key, format string, arguments ...any) bool {
	if !isValid {
		*p = append(*p, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, arguments...)))
	}
	return isValid
}

func listKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }

func (c *Config) validate() error {
	var problems problemList
	problems.require(c.TokenFile != "", "token_file", "is required")
	problems.require(c.Directory != "", "directory", "is required")
	problems.require(len(c.Actions) > 0, "actions", "needs at least one action")
	for _, name := range listKeys(c.Equipment) {
		c.Equipment[name].validate(&problems, name)
	}
	if len(problems) == 0 {
		c.validateAddressSpellings(&problems)
		c.validateDistinctDevices(&problems)
		c.validateOutputs(&problems)
		c.validateDistinctObjects(&problems)
	}
	spellings := map[string]string{}
	for _, text := range listKeys(c.Actions) {
		key, normalized := "actions."+text, NormalizeAction(text)
		problems.require(spellings[normalized] == "", key, "differs from %q only in letter case or spacing", spellings[normalized])
		problems.require(normalized != LinkTestAction, key, "that text is reserved for tests of the links")
		spellings[normalized] = text
		c.validateAction(&problems, key, c.Actions[text])
	}
	return errors.Join(problems...)
}

// validateValuesPresent refuses a key with no value, an empty text or a timeout of zero, which would be read as if it were absent.
func validateValuesPresent(problems *problemList, key string, node *yaml.Node) {
	for index, child := range node.Content {
		if node.Kind != yaml.MappingNode {
			validateValuesPresent(problems, key, child)
		} else if index%2 == 1 {
			validateValuesPresent(problems, strings.TrimPrefix(key+"."+node.Content[index-1].Value, "."), child)
		}
	}
	if node.Kind == yaml.ScalarNode && key != "" {
		problems.require(node.ShortTag() != "!!null" && node.Value != "", key, "line %d has no value; give one or remove the key", node.Line)
		timeout, err := time.ParseDuration(node.Value)
		problems.require(!strings.HasSuffix(key, "_timeout") || err != nil || timeout != 0, key, "line %d is zero; give a positive time or remove the key", node.Line)
	}
}

func (c *Config) validateAction(problems *problemList, key string, action Action) {
	problems.require(len(action.Set)+len(action.Require) > 0, key, "needs set or require")
	problems.require(action.MaxSkew >= 0 && action.MaxSkew <= client.MaxSkewLimit, key+".max_skew", "%v is outside the range 0s to %v", action.MaxSkew, client.MaxSkewLimit)
	action.Members.validate(problems, key+".members")
	requirePosition := func(key, name, position string) bool {
		equipment, isDefined := c.Equipment[name]
		positions := equipment.listPositions()
		return problems.require(isDefined, key, "no equipment is named %q", name) &&
			problems.require(slices.Contains(positions, position), key, "%s has the positions %q, and not %q", name, positions, position)
	}
	for _, name := range listKeys(action.Require) {
		requirePosition(key+".require", name, action.Require[name])
	}
	for _, name := range listKeys(action.RequireBefore) {
		requirePosition(key+".require_before", name, action.RequireBefore[name])
		problems.require(action.Require[name] == "", key+".require_before", "%s is in require too", name)
		// A member that only reads would race with the commands of the others.
		problems.require(len(action.Set) > 0, key+".require_before", "applies to this station's commands, and the action has no set")
	}
	for _, name := range listKeys(action.Set) {
		if position := action.Set[name]; requirePosition(key+".set", name, position) {
			problems.require(c.Equipment[name].hasCommand(position), key+".set", "position %q of %s has no command", position, name)
		}
	}
}

func (e Equipment) hasCommand(position string) bool {
	return e.Simulated != nil || e.Modbus != nil && e.Modbus.Positions[position].Command != nil || e.IEC104 != nil && e.IEC104.Positions[position].Command != nil
}

func (e Equipment) listPositions() []string {
	switch {
	case e.Modbus != nil:
		return listKeys(e.Modbus.Positions)
	case e.IEC104 != nil:
		return listKeys(e.IEC104.Positions)
	case e.Simulated != nil:
		return e.Simulated.Positions
	default:
		return nil
	}
}

func (e Equipment) validate(problems *problemList, name string) {
	key := "equipment." + name
	problems.require(e.OperateTimeout > 0 && e.OperateTimeout <= maxOperateTimeout, key+".operate_timeout", "%v is outside 0s to %v", e.OperateTimeout, maxOperateTimeout)
	drivers := slices.DeleteFunc([]bool{e.Simulated != nil, e.Modbus != nil, e.IEC104 != nil}, func(isSet bool) bool { return !isSet })
	if !problems.require(len(drivers) == 1, key, "needs exactly one of modbus, iec104 and simulated") {
		return
	}
	problems.require(len(e.listPositions()) >= 2, key, "needs at least two positions")
	for _, position := range e.listPositions() {
		problems.require(position != "" && !strings.Contains(position, "\n"), key, "position %q is not one line of text", position)
	}
	if e.Modbus != nil {
		e.Modbus.validate(problems, key+".modbus", e.OperateTimeout)
	} else if e.IEC104 != nil {
		e.IEC104.validate(problems, key+".iec104")
	} else {
		problems.require(!strings.Contains(name, "/"), key, `the name of simulated equipment is a file name, and cannot contain "/"`)
	}
}

func validateServer(problems *problemList, key, address string, usualPort int, requestTimeout time.Duration) {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	// 0.0.0.0 is a server's listen address. A connection to it reaches this machine, under a spelling that no other rule equates.
	problems.require(host != "" && !net.ParseIP(host).IsUnspecified() && err == nil && port != 0, key+".address", "expected host:port, usually with port %d, got %q", usualPort, address)
	problems.require(requestTimeout > 0 && requestTimeout <= MaxRequestTimeout, key+".request_timeout", "%v is outside 0s to %v", requestTimeout, MaxRequestTimeout)
}

func (m *Modbus) validate(problems *problemList, key string, operateTimeout time.Duration) {
	problemCount := len(*problems)
	validateServer(problems, key, m.Address, 502, m.RequestTimeout)
	if problems.require(m.Unit != nil, key+".unit", "is required, since several devices have the address %s", m.Address) {
		problems.require(*m.Unit <= math.MaxUint8, key+".unit", "%d is above %d", *m.Unit, math.MaxUint8)
	}
	validateConditions(problems, key+".ready", m.Ready)
	names := listKeys(m.Positions)
	for _, name := range names {
		position, key := m.Positions[name], key+".positions."+name
		problems.require(len(position.Status) > 0, key+".status", "is required")
		validateConditions(problems, key+".status", position.Status)
		if position.Command != nil {
			position.Command.validate(problems, key+".command", operateTimeout)
		}
	}
	if len(*problems) > problemCount {
		return
	}
	for index, name := range names {
		problems.require(len(ListNonzeroConditions(m.Positions[name].Status))+len(ListNonzeroConditions(m.Ready)) > 0, key+".positions."+name+".status",
			"a dead device whose points read 0 would match it; add a point that is not 0, such as a second contact or a health bit, here or to ready")
		problems.require(!m.acceptsAllOnesAsMinusOne(m.Positions[name].Status), key+".positions."+name+".status",
			"a dead device whose bits all read 1 would match its signed range as -1; add to ready a bit that must be 0, or any register that is never 0xffff, with min: 0")
		for _, other := range names[:index] {
			a, b := m.Positions[other], m.Positions[name]
			problems.require(len(listExcluding(a.Status, b.Status, Condition.excludes)) > 0, key+".positions", statusOverlapFormat, other, name)
			// A device that is in position gets its command too, which would toggle it.
			isToggle := a.Command != nil && b.Command != nil && a.Command.GetLocation() == b.Command.GetLocation() && *a.Command.Value == *b.Command.Value
			problems.require(!isToggle, key+".positions", "%q and %q have the same command", other, name)
		}
	}
}

// acceptsAllOnesAsMinusOne reports whether status has a signed range, and no point tells -1 from a device whose bits all read 1.
func (m *Modbus) acceptsAllOnesAsMinusOne(status []Condition) bool {
	isBit := func(c Condition) bool { return c.GetLocation().Table.IsBit() }
	rejectsAllOnes := func(c Condition) bool { return isBit(c) && !c.IsMetBy(1) || !isBit(c) && !c.IsMetBy(AllOnes) }
	// The driver itself refuses -1 if ready has only registers, and each reads AllOnes without expecting it.
	isCheckedByDriver := len(m.Ready) > 0 && !slices.ContainsFunc(m.Ready, func(c Condition) bool { return isBit(c) || c.Value != nil && *c.Value == AllOnes })
	return slices.ContainsFunc(status, func(c Condition) bool { return c.IsSigned }) && !isCheckedByDriver && !slices.ContainsFunc(slices.Concat(status, m.Ready), rejectsAllOnes)
}

func validateConditions(problems *problemList, key string, conditions []Condition) {
	for _, c := range conditions {
		if c.hasBound() {
			c.validateRange(problems, key)
		} else if c.Point.validate(problems, key) {
			problems.require(!c.IsSigned, key, "signed applies only to min and max")
			problems.require(c.getMask() != 0 && *c.Value&^c.getMask() == 0, key, "mask %#x is zero or lacks bits of value %#x", c.getMask(), *c.Value)
			problems.require(c.Mask == nil || !c.GetLocation().Table.IsBit(), key, "mask applies only to registers")
		}
	}
}

func (c Condition) validateRange(problems *problemList, key string) {
	if !c.validateLocation(problems, key) {
		return
	}
	problems.require(!c.GetLocation().Table.IsBit() && c.Value == nil && c.Mask == nil, key, "min and max apply to a register with no value and no mask")
	values := interval{0, AllOnes - 1}
	if c.IsSigned {
		values = interval{math.MinInt16, math.MaxInt16}
	}
	c.Range.validate(problems, key, values)
}

func (c *Command) validate(problems *problemList, key string, operateTimeout time.Duration) {
	if c.Point.validate(problems, key) {
		problems.require(c.Coil != nil || c.HoldingRegister != nil, key, "%v is read-only; use coil or holding_register", c.GetLocation())
		problems.require(c.Pulse >= 0 && c.Pulse <= operateTimeout, key, "pulse %v is outside 0s to the operate_timeout of %v", c.Pulse, operateTimeout)
		problems.require(c.Pulse == 0 || *c.Value != 0, key, "a pulse ends by writing 0, so its value cannot be 0")
	}
}

func (p Point) validateLocation(problems *problemList, key string) bool {
	return problems.require(len(p.listLocations()) == 1, key, "needs exactly one of coil, discrete_input, holding_register and input_register")
}

func (p Point) validate(problems *problemList, key string) bool {
	return p.validateLocation(problems, key) &&
		problems.require(p.Value != nil, key, "%v needs a value", p.GetLocation()) &&
		problems.require(*p.Value <= 1 || !p.GetLocation().Table.IsBit(), key, "%v is 0 or 1, and not %d", p.GetLocation(), *p.Value)
}
