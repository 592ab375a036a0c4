package wire

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// towerFilterBits is prime, so that towers of equal size with consecutive IDs get different bits.
const towerFilterBits, towerFilterBytes = 127, 16

// omittedPathsBytes is the length of the field, with its tag and length.
const omittedPathsBytes = 4 + towerFilterBytes

// TowerFilter is a set of towers that may contain more than were added. A tower is named by the lowest ID of its stations.
type TowerFilter [towerFilterBytes]byte

// Add includes tower.
func (f *TowerFilter) Add(tower fleet.StationID) {
	bit := tower % towerFilterBits
	f[bit/8] |= 1 << (bit % 8)
}

// Has is true for each tower that was added.
func (f *TowerFilter) Has(tower fleet.StationID) bool {
	bit := tower % towerFilterBits
	return f[bit/8]&(1<<(bit%8)) != 0
}

// OmittedPaths bounds the slow paths for which an advert has no anomaly, in a length that does not depend on their number.
type OmittedPaths struct {
	Towers TowerFilter
	// Delay and RemoteDelay are the highest that their anomalies would have.
	Delay, RemoteDelay time.Duration
}

func (p *OmittedPaths) encode() []byte {
	if *p == (OmittedPaths{}) {
		return nil
	}
	return append([]byte{compressDuration(p.Delay), compressDuration(p.RemoteDelay)}, p.Towers[:]...)
}

func (p *OmittedPaths) decode(reader *codec.Reader) {
	p.Delay, p.RemoteDelay = expandDuration(reader.ReadUint8()), expandDuration(reader.ReadUint8())
	copy(p.Towers[:], reader.ReadFixed(len(p.Towers)))
}
