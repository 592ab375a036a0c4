package fleet

import (
	"fmt"
	"net/netip"
)

// CheckAddressFamilies returns an error if some stations have IPv4 addresses and others IPv6.
// Such a fleet works only if every host has both.
func (f *Fleet) CheckAddressFamilies() error {
	return f.checkUniformAddresses(netip.Addr.Is4, "IPv4", "IPv6", "have no address family in common")
}

// CheckLoopbackAddresses returns an error if only some stations have loopback addresses.
func (f *Fleet) CheckLoopbackAddresses() error {
	return f.checkUniformAddresses(netip.Addr.IsLoopback, "loopback", "other", "cannot reach each other from different hosts")
}

// checkUniformAddresses requires hasProperty to give one result for all addresses.
func (f *Fleet) checkUniformAddresses(hasProperty func(netip.Addr) bool, trueLabel, falseLabel, consequence string) error {
	names := map[bool][]string{}
	for index := range f.stations {
		station := &f.stations[index]
		result := hasProperty(station.Address.Addr())
		names[result] = append(names[result], station.Name)
	}
	if len(names) == 1 {
		return nil
	}
	return fmt.Errorf("the stations with %s addresses (%s) and those with %s addresses (%s) %s",
		trueLabel, AbbreviateNames(names[true]), falseLabel, AbbreviateNames(names[false]), consequence)
}

// AbbreviateNames joins the first few names, and counts the others.
func AbbreviateNames(names []string) string {
	const maxListedNames = 5
	if len(names) <= maxListedNames {
		return JoinNames(names, ',')
	}
	return fmt.Sprintf("%s and %d more", JoinNames(names[:maxListedNames], ','), len(names)-maxListedNames)
}
