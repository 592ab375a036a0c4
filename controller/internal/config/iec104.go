package config

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Limits of IEC 60870-5-104.
const (
	maxObjectAddress      = 1<<24 - 1
	MaxInterrogationGroup = 16
	// globalCommonAddress addresses every station behind a connection.
	globalCommonAddress = math.MaxUint16
)

// IEC104 is a device of an IEC 60870-5-104 outstation.
type IEC104 struct {
	Address       string `yaml:"address"`
	CommonAddress Number `yaml:"common_address"`
	// InterrogationGroup is 0 for the station interrogation.
	InterrogationGroup Number                    `yaml:"interrogation_group"`
	RequestTimeout     time.Duration             `yaml:"request_timeout"`
	Ready              []ObjectCondition         `yaml:"ready"`
	Positions          map[string]ObjectPosition `yaml:"positions"`
}

// ObjectPosition is the Position of an IEC104 device.
type ObjectPosition struct {
	Command *ObjectCommand    `yaml:"command"`
	Status  []ObjectCondition `yaml:"status"`
}

// ObjectKind is the type of an information object, with or without a time tag.
type ObjectKind string

// Kinds of information objects.
const (
	KindSinglePoint     ObjectKind = "single_point"
	KindDoublePoint     ObjectKind = "double_point"
	KindNormalizedValue ObjectKind = "normalized_value"
	KindScaledValue     ObjectKind = "scaled_value"
	KindFloatValue      ObjectKind = "float_value"
	KindSingleCommand   ObjectKind = "single_command"
	KindDoubleCommand   ObjectKind = "double_command"
)

// measuredIntervals has the values of each kind of measured value.
var measuredIntervals = map[ObjectKind]interval{
	KindNormalizedValue: {-1, 1}, KindScaledValue: {math.MinInt16, math.MaxInt16}, KindFloatValue: {-math.MaxFloat32, math.MaxFloat32},
}

// ObjectAddress is an information object address.
type ObjectAddress uint32

// UnmarshalYAML reads the address as a Number is read.
func (a *ObjectAddress) UnmarshalYAML(node *yaml.Node) error {
	value, err := parseNumber(node, 1, maxObjectAddress)
	*a = ObjectAddress(value)
	return err
}

// Object identifies an information object within one common address.
type Object struct {
	Kind    ObjectKind
	Address ObjectAddress
}

func (o Object) String() string { return fmt.Sprintf("%s %d", o.Kind, o.Address) }

func listObjects(addresses map[ObjectKind]ObjectAddress) (objects []Object) {
	for kind, address := range addresses {
		if address != 0 {
			objects = append(objects, Object{kind, address})
		}
	}
	return objects
}

// OnOff is the state of a single or double point or command. The zero value is no state.
type OnOff string

// States.
const (
	On  OnOff = "on"
	Off OnOff = "off"
)

// UnmarshalYAML refuses numbers, since 1 is on for a single point and off for a double point.
func (s *OnOff) UnmarshalYAML(node *yaml.Node) error {
	if *s = OnOff(strings.ToLower(node.Value)); *s != On && *s != Off {
		return fmt.Errorf("line %d: expected %s or %s, got %q", node.Line, On, Off, node.Value)
	}
	return nil
}

// ObjectCondition holds if a point has Value, or a measured value is in Range. In a valid one, exactly one address is set.
type ObjectCondition struct {
	SinglePoint     ObjectAddress `yaml:"single_point"`
	DoublePoint     ObjectAddress `yaml:"double_point"`
	NormalizedValue ObjectAddress `yaml:"normalized_value"`
	ScaledValue     ObjectAddress `yaml:"scaled_value"`
	FloatValue      ObjectAddress `yaml:"float_value"`
	Value           OnOff         `yaml:"value"`
	Range           `yaml:",inline"`
}

func (c ObjectCondition) listObjects() []Object {
	return listObjects(map[ObjectKind]ObjectAddress{
		KindSinglePoint: c.SinglePoint, KindDoublePoint: c.DoublePoint,
		KindNormalizedValue: c.NormalizedValue, KindScaledValue: c.ScaledValue, KindFloatValue: c.FloatValue,
	})
}

// GetObject requires a valid condition.
func (c ObjectCondition) GetObject() Object { return c.listObjects()[0] }

// getInterval rounds the bounds of a float_value as the outstation rounds its values, so that 0.1 meets both min and max of 0.1.
func (c ObjectCondition) getInterval() interval {
	bounds := c.Range.getInterval()
	if c.FloatValue != 0 {
		return interval{float64(float32(bounds.low)), float64(float32(bounds.high))}
	}
	return bounds
}

// IsMetBy takes the state of a point, which is empty between its states, or the value of a measurement.
func (c ObjectCondition) IsMetBy(state OnOff, measurement float64) bool {
	return state == c.Value && c.getInterval().contains(measurement)
}

// excludes reports whether c and other cannot hold together.
func (c ObjectCondition) excludes(other ObjectCondition) bool {
	return c.GetObject() == other.GetObject() && (c.Value != other.Value || !c.getInterval().overlaps(other.getInterval()))
}

func (c ObjectCondition) validate(problems *problemList, key string) {
	if !problems.require(len(c.listObjects()) == 1, key, "needs exactly one of single_point, double_point, normalized_value, scaled_value and float_value") {
		return
	}
	if values, isMeasured := measuredIntervals[c.GetObject().Kind]; !isMeasured {
		problems.require(c.Value != "" && !c.hasBound(), key, "%v needs a value, and no min or max", c.GetObject())
	} else if problems.require(c.Value == "" && c.hasBound(), key, "%v needs min or max, and no value", c.GetObject()) {
		c.Range.validate(problems, key, values)
	}
}

// PulseLength asks the outstation for one of its two configured pulses. The zero value leaves the choice to the outstation.
type PulseLength string

// Pulse lengths.
const (
	PulseShort PulseLength = "short"
	PulseLong  PulseLength = "long"
)

// ObjectCommand is a single or double command. In a valid one, exactly one address is set.
type ObjectCommand struct {
	SingleCommand ObjectAddress `yaml:"single_command"`
	DoubleCommand ObjectAddress `yaml:"double_command"`
	Value         OnOff         `yaml:"value"`
	Pulse         PulseLength   `yaml:"pulse"`
	// IsDirect means that no select precedes the execute.
	IsDirect   bool `yaml:"direct"`
	HasTimeTag bool `yaml:"time_tag"`
}

func (c *ObjectCommand) listObjects() []Object {
	return listObjects(map[ObjectKind]ObjectAddress{KindSingleCommand: c.SingleCommand, KindDoubleCommand: c.DoubleCommand})
}

// GetObject requires a valid command.
func (c *ObjectCommand) GetObject() Object { return c.listObjects()[0] }

func (c *ObjectCommand) validate(problems *problemList, key string) {
	problems.require(len(c.listObjects()) == 1, key, "needs exactly one of single_command and double_command")
	problems.require(c.Value != "", key, "needs a value")
	problems.require(c.Pulse == "" || c.Pulse == PulseShort || c.Pulse == PulseLong, key+".pulse",
		"expected %s or %s, whose times the outstation sets, got %q", PulseShort, PulseLong, c.Pulse)
}

func (d *IEC104) validate(problems *problemList, key string) {
	problemCount := len(*problems)
	validateServer(problems, key, d.Address, 2404, d.RequestTimeout)
	problems.require(d.CommonAddress != 0 && d.CommonAddress != globalCommonAddress, key+".common_address", "is required, from 1 to %d", globalCommonAddress-1)
	problems.require(d.InterrogationGroup <= MaxInterrogationGroup, key+".interrogation_group", "%d is above %d", d.InterrogationGroup, MaxInterrogationGroup)
	for _, condition := range d.Ready {
		condition.validate(problems, key+".ready")
	}
	names := listKeys(d.Positions)
	for _, name := range names {
		position, key := d.Positions[name], key+".positions."+name
		problems.require(len(position.Status) > 0, key+".status", "is required")
		for _, condition := range position.Status {
			condition.validate(problems, key+".status")
		}
		if position.Command != nil {
			position.Command.validate(problems, key+".command")
		}
	}
	if len(*problems) > problemCount {
		return
	}
	for index, name := range names {
		for _, other := range names[:index] {
			a, b := d.Positions[other], d.Positions[name]
			problems.require(len(listExcluding(a.Status, b.Status, ObjectCondition.excludes)) > 0, key+".positions", statusOverlapFormat, other, name)
			isToggle := a.Command != nil && b.Command != nil && a.Command.GetObject().Address == b.Command.GetObject().Address && a.Command.Value == b.Command.Value
			problems.require(!isToggle, key+".positions", "%q and %q have the same command", other, name)
		}
	}
}

// listOwnAddresses returns the addresses of the device's commands, and of the points that tell its positions apart.
func (d *IEC104) listOwnAddresses() (commands, contacts []ObjectAddress) {
	for _, position := range d.Positions {
		if position.Command != nil {
			commands = append(commands, position.Command.GetObject().Address)
		}
		for _, other := range d.Positions {
			for _, condition := range listExcluding(position.Status, other.Status, ObjectCondition.excludes) {
				contacts = append(contacts, condition.GetObject().Address)
			}
		}
	}
	slices.Sort(commands)
	slices.Sort(contacts)
	return slices.Compact(commands), slices.Compact(contacts)
}

// validateDistinctObjects refuses two devices of one common address that have one command or one position contact.
func (c *Config) validateDistinctObjects(problems *problemList) {
	type ownedObject struct {
		server, role  string
		commonAddress Number
		address       ObjectAddress
	}
	owners := map[ownedObject]string{}
	for _, name := range listKeys(c.Equipment) {
		device := c.Equipment[name].IEC104
		if device == nil {
			continue
		}
		claimAddresses := func(role string, addresses []ObjectAddress) {
			for _, address := range addresses {
				object := ownedObject{device.Address, role, device.CommonAddress, address}
				problems.require(owners[object] == "", "equipment."+name+".iec104.positions", "the address %d is the %s of %s too", address, role, owners[object])
				owners[object] = name
			}
		}
		commands, contacts := device.listOwnAddresses()
		claimAddresses("command", commands)
		claimAddresses("status", contacts)
	}
}
