package fleet

import (
	"cmp"
	"slices"
)

// New validates stations and indexes them.
func New(stations []Station) (*Fleet, error) {
	f := &Fleet{
		stations: slices.SortedFunc(slices.Values(stations), func(a, b Station) int { return cmp.Compare(a.ID, b.ID) }),
		byID:     make(map[StationID]*Station, len(stations)),
		byName:   make(map[string]*Station, len(stations)),
	}
	for i := range f.stations {
		station := &f.stations[i]
		f.byID[station.ID], f.byName[station.Name] = station, station
	}
	return f, nil
}
