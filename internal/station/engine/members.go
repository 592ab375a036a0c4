package engine

import (
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func (e *Engine) isInOtherTower(id fleet.StationID) bool {
	station := e.fleet.FindByID(id)
	return station != nil && station.Tower != e.self.Tower
}
