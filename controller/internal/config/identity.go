package config

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// This file refuses the entries that could operate or read another device than the one they name.

// lookupTimeout bounds the resolution of all host names. It is short, since a standby may load the file inside an execution window.
const lookupTimeout = 200 * time.Millisecond

// broadcastUnit addresses every device behind a serial gateway.
const broadcastUnit = 0

// groupDevicesByAddress returns the sorted names of the Modbus devices at each address.
func (c *Config) groupDevicesByAddress() map[string][]string {
	namesByAddress := map[string][]string{}
	for _, name := range listKeys(c.Equipment) {
		if modbus := c.Equipment[name].Modbus; modbus != nil {
			namesByAddress[modbus.Address] = append(namesByAddress[modbus.Address], name)
		}
	}
	return namesByAddress
}

// listEndpoints returns the canonical spelling of a valid address, and those of the IP addresses to which it resolves.
func listEndpoints(ctx context.Context, address string) []string {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(portText, 10, 16)
	endpoints := []string{net.JoinHostPort(strings.TrimSuffix(strings.ToLower(host), "."), strconv.FormatUint(port, 10))}
	// The first connection reports a name that does not resolve.
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range addresses {
		endpoints = append(endpoints, netip.AddrPortFrom(ip.Unmap(), uint16(port)).String())
	}
	return endpoints
}

// validateAddressSpellings refuses two spellings of one server, since every other rule compares addresses as text.
func (c *Config) validateAddressSpellings(problems *problemList) {
	keyByAddress := map[string]string{}
	for _, name := range listKeys(c.Equipment) {
		if entry := c.Equipment[name]; entry.Modbus != nil {
			keyByAddress[entry.Modbus.Address] = cmp.Or(keyByAddress[entry.Modbus.Address], "equipment."+name+".modbus.address")
		}
	}
	modbusAddresses := listKeys(keyByAddress)
	for _, name := range listKeys(c.Equipment) {
		if device, key := c.Equipment[name].IEC104, "equipment."+name+".iec104.address"; device != nil {
			problems.require(!slices.Contains(modbusAddresses, device.Address), key, "%s is a Modbus server too", device.Address)
			keyByAddress[device.Address] = cmp.Or(keyByAddress[device.Address], key)
		}
	}
	addresses := listKeys(keyByAddress)
	if len(addresses) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	endpoints := make([][]string, len(addresses))
	var lookups sync.WaitGroup
	for index, address := range addresses {
		lookups.Go(func() { endpoints[index] = listEndpoints(ctx, address) })
	}
	lookups.Wait()
	addressByEndpoint := map[string]string{}
	for index, address := range addresses {
		for _, endpoint := range endpoints[index] {
			other, isFound := addressByEndpoint[endpoint]
			if !problems.require(!isFound || other == address, keyByAddress[address],
				"%q and %q are one server; use one spelling for all of its devices", address, other) {
				break
			}
			addressByEndpoint[endpoint] = address
		}
	}
}

// validateDistinctDevices refuses a broadcast among several units, and two devices that have one command or one position contact.
func (c *Config) validateDistinctDevices(problems *problemList) {
	type contact struct {
		unit     Number
		location Location
		bit      Number
	}
	namesByAddress := c.groupDevicesByAddress()
	for _, address := range listKeys(namesByAddress) {
		nameByContact, isUnit := map[contact]string{}, map[Number]bool{}
		for _, name := range namesByAddress[address] {
			isUnit[*c.Equipment[name].Modbus.Unit] = true
		}
		for _, name := range namesByAddress[address] {
			modbus, key := c.Equipment[name].Modbus, "equipment."+name+".modbus"
			problems.require(*modbus.Unit != broadcastUnit || len(isUnit) == 1, key+".unit", "%d would command every unit behind the gateway %s", broadcastUnit, address)
			var other string
			for location, bits := range modbus.findPositionBits() {
				for ; bits != 0; bits &= bits - 1 {
					current := contact{*modbus.Unit, location, bits & -bits}
					other, nameByContact[current] = max(other, nameByContact[current]), name
				}
			}
			problems.require(other == "", key+".positions", "its status shows the position of %s, which is unit %d of %s too", other, *modbus.Unit, address)
		}
	}
}

// findPositionBits returns the bits that tell the device's positions apart. Devices may share others, such as a bit for their health.
func (m *Modbus) findPositionBits() map[Location]Number {
	ones, zeros := map[Location]Number{}, map[Location]Number{}
	for _, position := range m.Positions {
		for _, condition := range position.Status {
			if condition.Value == nil {
				continue
			}
			ones[condition.GetLocation()] |= *condition.Value
			zeros[condition.GetLocation()] |= condition.getMask() &^ *condition.Value
		}
	}
	for location := range ones {
		ones[location] &= zeros[location]
	}
	for _, position := range m.Positions {
		for _, other := range m.Positions {
			for _, condition := range listExcluding(position.Status, other.Status, Condition.excludes) {
				if condition.Value == nil {
					ones[condition.GetLocation()] = AllOnes
				}
			}
		}
	}
	return ones
}
