package scada

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Limits of a Config.
const (
	maxCommonAddress = 1<<16 - 2
	maxObjectAddress = 1<<24 - 1
	maxActionCount   = 10000
	minRisk          = 1.0 / protocol.MaxRounds
	// maxMasterNameBytes leaves room for the centre's name in decision.MaxCallerBytes.
	maxMasterNameBytes = 32
)

// Config is the file that scada_file names.
type Config struct {
	ListenAddress string    `yaml:"listen_address"`
	CommonAddress int       `yaml:"common_address"`
	TLS           *TLSFiles `yaml:"tls"`
	Masters       []Master  `yaml:"masters"`
	Actions       []Action  `yaml:"actions"`
	// Alarms maps the code of an alarm to the address of its single point.
	Alarms map[string]int `yaml:"alarms"`
}

// TLSFiles are read for each connection, so a renewal needs no restart.
type TLSFiles struct {
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
	ClientCAFile    string `yaml:"client_ca_file"`
}

// Master is a controlling station that may connect.
type Master struct {
	Name string `yaml:"name"`
	// Address is an IP address.
	Address    string `yaml:"address"`
	CanOperate bool   `yaml:"can_operate"`
}

// Action is one command point, with the terms of its decisions.
type Action struct {
	Action string `yaml:"action"`
	// Members is required. The catalogue cannot supply it while a centre with a new disk awaits a dead station.
	Members []string `yaml:"members"`
	// Command and State are information object addresses. State may be 0 for none.
	Command int    `yaml:"command"`
	Value   string `yaml:"value"`
	State   int    `yaml:"state"`

	// MaxRisk, Deadline and VoteTime are nil if absent, since a request takes zero for the default.
	MaxRisk  *float64       `yaml:"max_risk"`
	Deadline *time.Duration `yaml:"deadline"`
	VoteTime *time.Duration `yaml:"vote_time"`
	MaxSkew  time.Duration  `yaml:"max_skew"`
	Priority string         `yaml:"priority"`
}

// commandKey identifies an Action in a command.
type commandKey struct {
	address asdu.IOA
	isOn    bool
}

func (a *Action) getCommandKey() commandKey {
	return commandKey{asdu.IOA(a.Command), strings.EqualFold(a.Value, "on")}
}

// ResolvePaths makes the paths of c relative to directory.
func (c *Config) ResolvePaths(directory string) {
	if c.TLS == nil {
		return
	}
	for _, path := range []*string{&c.TLS.CertificateFile, &c.TLS.KeyFile, &c.TLS.ClientCAFile} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// Validate reports all problems of c and of the files that it names.
func (c *Config) Validate() error {
	var problems []error
	require := func(isValid bool, key, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, arguments...)))
		}
	}
	_, err := netip.ParseAddrPort(c.ListenAddress)
	require(err == nil, "listen_address", "%q is not an IP address and port, such as 10.0.0.2:2404", c.ListenAddress)
	require(c.CommonAddress >= 1 && c.CommonAddress <= maxCommonAddress, "common_address", "is required, from 1 to %d", maxCommonAddress)
	if c.TLS != nil {
		_, err := c.TLS.Load()
		require(err == nil, "tls", "%v", err)
	}
	require(len(c.Masters) > 0, "masters", "needs at least one")
	masterAddresses := map[netip.Addr]bool{}
	for index, master := range c.Masters {
		key := fmt.Sprintf("masters[%d]", index)
		address, err := netip.ParseAddr(master.Address)
		require(err == nil && !address.IsUnspecified(), key, "the address %q is not the IP address of one host", master.Address)
		require(err != nil || !masterAddresses[address.Unmap()], key, "the address %s is listed twice", master.Address)
		require(master.Name != "" && len(master.Name) <= maxMasterNameBytes, key, "needs a name of at most %d bytes", maxMasterNameBytes)
		masterAddresses[address.Unmap()] = true
	}

	require(len(c.Actions)+len(c.Alarms) > 0 && len(c.Actions) <= maxActionCount, "actions", "expected up to %d, and at least one action or alarm", maxActionCount)
	keyByAddress, keyByCommand := map[int]string{}, map[commandKey]string{}
	claimAddress := func(key string, address int) {
		require(address >= 1 && address <= maxObjectAddress, key, "the address %d is outside 1 to %d", address, maxObjectAddress)
		require(keyByAddress[address] == "", key, "the address %d is that of %s too", address, keyByAddress[address])
		keyByAddress[address] = key
	}
	for index, action := range c.Actions {
		key, command := fmt.Sprintf("actions[%d]", index), action.getCommandKey()
		text := feed.NormalizeAction(action.Action)
		require(text != "" && len(action.Action) <= decision.MaxActionBytes, key+".action", "needs a text of at most %d bytes", decision.MaxActionBytes)
		require(len(action.Members) >= protocol.MinMembers, key+".members", "needs the names of the group, at least %d; `gonogo actions` lists them", protocol.MinMembers)
		require(command.isOn || strings.EqualFold(action.Value, "off"), key+".value", "expected on or off, got %q", action.Value)
		require(keyByCommand[command] == "", key, "has the command and value of %s", keyByCommand[command])
		// The two values of one address are two actions.
		if keyByCommand[command] == "" && keyByCommand[commandKey{command.address, !command.isOn}] == "" {
			claimAddress(key+".command", action.Command)
		}
		if keyByCommand[command] = key; action.State != 0 {
			claimAddress(key+".state", action.State)
		}
		if risk := action.MaxRisk; risk != nil {
			require(*risk > 0 && *risk <= 1, key+".max_risk", "%v is outside %v to 1", *risk, minRisk)
		}
		for name, duration := range map[string]*time.Duration{"deadline": action.Deadline, "vote_time": action.VoteTime} {
			if duration != nil {
				require(*duration > 0 && *duration <= decision.MaxDeadline, key+"."+name, "%v is outside 1ms to %v", *duration, decision.MaxDeadline)
			}
		}
		require(action.MaxSkew >= 0 && action.MaxSkew <= decision.MaxSkewLimit, key+".max_skew", "%v is outside 0s to %v", action.MaxSkew, decision.MaxSkewLimit)
		require(slices.Contains([]decision.Priority{"", decision.PriorityNormal, decision.PriorityUrgent}, decision.Priority(strings.ToLower(action.Priority))),
			key+".priority", "expected normal or urgent, got %q", action.Priority)
	}
	for _, code := range slices.Sorted(maps.Keys(c.Alarms)) {
		_, isAlarm := alarm.FindByCode(code)
		require(isAlarm, "alarms."+code, "is not the name of an alarm, such as split")
		claimAddress("alarms."+code, c.Alarms[code])
	}
	return errors.Join(problems...)
}

// CheckActions reports the actions of a valid Config that can open no decision in stations. The others still can.
func (c *Config) CheckActions(stations *fleet.Fleet) error {
	var problems []error
	for index := range c.Actions {
		if err := c.Actions[index].checkOpening(stations); err != nil {
			problems = append(problems, fmt.Errorf("actions[%d].%w", index, err))
		}
	}
	return errors.Join(problems...)
}

func (a *Action) checkOpening(stations *fleet.Fleet) error {
	voteTime := cmp.Or(getValueOrZero(a.VoteTime), decision.DefaultVoteTime)
	switch {
	case a.MaxRisk != nil && *a.MaxRisk < minRisk:
		return fmt.Errorf("max_risk: %v is outside %v to 1", *a.MaxRisk, minRisk)
	case a.Deadline != nil && *a.Deadline <= voteTime:
		return fmt.Errorf("deadline: %v leaves no time after the vote_time of %v", *a.Deadline, voteTime)
	case len(a.Members) > protocol.MaxMembers:
		return fmt.Errorf("members: %d exceed the limit of %d", len(a.Members), protocol.MaxMembers)
	}
	var members []*fleet.Station
	for _, name := range a.Members {
		switch member := stations.FindByName(name); {
		case member == nil:
			return fmt.Errorf("members: the fleet has no station %q", name)
		case !member.CanBeMember():
			return fmt.Errorf("members: %q is a wired relay or a control centre, and cannot be a member", name)
		case slices.Contains(members, member):
			return fmt.Errorf("members: %q is listed twice", name)
		default:
			members = append(members, member)
		}
	}
	return nil
}

func getValueOrZero[T any](optional *T) (value T) {
	if optional != nil {
		value = *optional
	}
	return value
}

// Load returns settings that require a master's certificate.
func (f *TLSFiles) Load() (*tls.Config, error) {
	if f.CertificateFile == "" || f.KeyFile == "" || f.ClientCAFile == "" {
		return nil, errors.New("needs certificate_file, key_file and client_ca_file")
	}
	certificate, err := tls.LoadX509KeyPair(f.CertificateFile, f.KeyFile)
	if err != nil {
		return nil, err
	}
	authorities, err := os.ReadFile(f.ClientCAFile)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s has no PEM certificate", f.ClientCAFile)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true,
	}, nil
}
