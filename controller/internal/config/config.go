// Package config reads the YAML file that maps a station's actions to its equipment.
package config

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pelham-grid/gonogo/client"
)

// Defaults.
const (
	DefaultAPI            = "127.0.0.1:7480"
	defaultOperateTimeout = 5 * time.Second
	defaultRequestTimeout = 500 * time.Millisecond
	defaultUnit           = 1
)

// LinkTestAction is the text of a test decision that needs no action at any member.
const LinkTestAction = "commissioning"

const maxFileBytes = 4 << 20

// Config is the whole file.
type Config struct {
	API       string `yaml:"api"`
	TokenFile string `yaml:"token_file"`
	CAFile    string `yaml:"ca_file"`
	Directory string `yaml:"directory"`
	// Equipment and Actions are nil if there is no file. The keys of Actions have passed NormalizeAction.
	Equipment map[string]Equipment `yaml:"equipment"`
	Actions   map[string]Action    `yaml:"actions"`
	// Dial is not in the file. Unless it is nil, it replaces the kernel's TCP for the equipment; see equipment.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error) `yaml:"-"`
}

// Action is this station's part of a decision.
type Action struct {
	Members Members `yaml:"members" json:"-"`
	// MaxSkew is how far apart the members' execution windows may open.
	MaxSkew time.Duration `yaml:"max_skew" json:"-"`
	// Set and Require map names of equipment to positions.
	Set     map[string]string `yaml:"set" json:"set,omitempty"`
	Require map[string]string `yaml:"require" json:"require,omitempty"`
	// RequireBefore has positions that the action itself may end, such as a dead line. Load adds them to Require.
	RequireBefore map[string]string `yaml:"require_before" json:"require_before,omitempty"`
}

// CheckTerms returns an error unless the action may run with the group and the max_skew of decision.
func (a Action) CheckTerms(decision client.Decision) error {
	if maxSkew := time.Duration(decision.MaxSkew); maxSkew > a.MaxSkew {
		return fmt.Errorf("max_skew is %v, and the action allows %v", maxSkew, a.MaxSkew)
	}
	return a.Members.CheckGroup(decision.Members)
}

// Equipment is one switching device. Exactly one of Simulated, Modbus and IEC104 is set.
type Equipment struct {
	OperateTimeout time.Duration `yaml:"operate_timeout"`
	Simulated      *Simulated    `yaml:"simulated"`
	Modbus         *Modbus       `yaml:"modbus"`
	IEC104         *IEC104       `yaml:"iec104"`
}

// Simulated is a device that exists only as files. It starts in the first of Positions.
type Simulated struct {
	Positions []string `yaml:"positions"`
}

// Modbus is a device behind a Modbus TCP server.
type Modbus struct {
	Address        string              `yaml:"address"`
	Unit           *Number             `yaml:"unit"`
	RequestTimeout time.Duration       `yaml:"request_timeout"`
	Ready          []Condition         `yaml:"ready"`
	Positions      map[string]Position `yaml:"positions"`
}

// Position says how to recognize a position and, unless Command is nil, how to reach it.
type Position struct {
	Command *Command    `yaml:"command"`
	Status  []Condition `yaml:"status"`
}

// Condition holds if the bits of Mask at the point equal its Value or, if that is nil, if the register is in Range.
type Condition struct {
	Point    `yaml:",inline"`
	Mask     *Number `yaml:"mask"`
	Range    `yaml:",inline"`
	IsSigned bool `yaml:"signed"`
}

// Command writes Value to the point and, if Pulse is positive, 0 after that time.
type Command struct {
	Point `yaml:",inline"`
	Pulse time.Duration `yaml:"pulse"`
	// IsWriteOnly means that a read of the point shows neither whether it exists nor its value.
	IsWriteOnly bool `yaml:"write_only"`
}

// NormalizeAction makes texts equal that differ only in letter case, white space or the encoding of accents.
func NormalizeAction(action string) string {
	return normalizeName(strings.ToLower(action))
}

// Load reads and validates a file. The paths in it are relative to its directory.
func Load(path string) (*Config, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	c, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, field := range []*string{&c.TokenFile, &c.CAFile, &c.Directory} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return c, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("%s: larger than the limit of %d bytes", path, maxFileBytes)
	}
	return content, err
}

func parse(content []byte) (*Config, error) {
	c, decoder := &Config{}, yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(c); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for {
		var rest any
		if err := decoder.Decode(&rest); errors.Is(err, io.EOF) {
			break
		} else if rest != nil || err != nil {
			return nil, errors.New(`expected one YAML document, and found text after "---"`)
		}
	}
	// Only a Decoder refuses unknown keys, and only a Node can be corrected, so the text is decoded twice.
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	if key := findNullKey(&document); key != nil {
		return nil, fmt.Errorf("line %d: the key %q is not a name, unless it is quoted", key.Line, key.Value)
	}
	tagKeysAsStrings(&document)
	c = &Config{}
	if err := document.Decode(c); err != nil {
		return nil, err
	}
	c.applyDefaults()
	problems := problemList{c.validate()}
	validateValuesPresent(&problems, "", &document)
	if err := errors.Join(problems...); err != nil {
		return nil, err
	}
	actions := make(map[string]Action, len(c.Actions))
	for text, action := range c.Actions {
		if len(action.RequireBefore) > 0 {
			required := maps.Clone(action.RequireBefore)
			maps.Copy(required, action.Require)
			action.Require = required
		}
		actions[NormalizeAction(text)] = action
	}
	c.Actions = actions
	return c, nil
}

// findNullKey returns the first key such as ~, which the library skips with its value and does not refuse as unknown, or nil.
func findNullKey(node *yaml.Node) *yaml.Node {
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 0 && child.ShortTag() == "!!null" {
			return child
		}
		if key := findNullKey(child); key != nil {
			return key
		}
	}
	return nil
}

// tagKeysAsStrings makes a key such as 52 override the same key of a merged mapping. The library compares the
// integer 52 with the string "52", and would keep the merged value.
func tagKeysAsStrings(node *yaml.Node) {
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 0 && child.Kind == yaml.ScalarNode && child.ShortTag() != "!!merge" {
			child.Tag = "!!str"
		}
		tagKeysAsStrings(child)
	}
}

func (c *Config) applyDefaults() {
	c.API = cmp.Or(c.API, DefaultAPI)
	namesByAddress := c.groupDevicesByAddress()
	for name, equipment := range c.Equipment {
		equipment.OperateTimeout = cmp.Or(equipment.OperateTimeout, defaultOperateTimeout)
		if modbus := equipment.Modbus; modbus != nil {
			modbus.RequestTimeout = cmp.Or(modbus.RequestTimeout, defaultRequestTimeout)
			if len(namesByAddress[modbus.Address]) == 1 {
				modbus.Unit = cmp.Or(modbus.Unit, new(Number(defaultUnit)))
			}
		}
		if device := equipment.IEC104; device != nil {
			device.RequestTimeout = cmp.Or(device.RequestTimeout, defaultRequestTimeout)
		}
		c.Equipment[name] = equipment
	}
}
