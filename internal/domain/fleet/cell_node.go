package fleet

import (
	"cmp"
	"fmt"
)

// A wired relay is one process that runs a cell node for each cell that it serves. A cell node's ID holds the ID of that
// process and the ID of an anchor, which is a member of the cell. It therefore means the same in every fleet file, and
// two stations need not agree on the cells to address them.

const anchorShift = 24

// MaxNodeID is the largest ID of a station or a cell node.
const MaxNodeID = MaxStationID<<anchorShift | MaxStationID

// NewCellID returns the ID of the cell node that process runs for the cell of anchor. A zero anchor gives process itself.
func NewCellID(process, anchor StationID) StationID { return anchor<<anchorShift | process }

// IsCell reports whether id is that of a cell node, and so of no row of the fleet file.
func (id StationID) IsCell() bool { return id > MaxStationID }

// GetProcess returns the wired relay that runs a cell node, and id itself for a station. Keys, sessions, clocks and the
// address belong to it.
func (id StationID) GetProcess() StationID { return id & MaxStationID }

// GetAnchor returns the anchor of a cell node, and zero for a station.
func (id StationID) GetAnchor() StationID { return id >> anchorShift }

// findCellNode returns a copy of the process's row with the anchor's location. A cell node exists for as long as its
// process does, whatever becomes of its anchor, so that a link to it never ends before the session that carries it.
func (f *Fleet) findCellNode(id StationID) *Station {
	if node, found := f.cellNodes.Load(id); found {
		return node.(*Station)
	}
	process, anchor := f.findRow(id.GetProcess()), f.findRow(id.GetAnchor())
	if process == nil || id > MaxNodeID {
		return nil
	}
	node := *process
	node.ID, node.Tower, node.RelayOnly, node.IsCentre, node.CanOperate = id, Tower{}, true, false, false
	if anchor == nil {
		// It is not cached, since the fleet does not bound the number of such IDs.
		node.Name = fmt.Sprintf("%s/#%d", process.Name, id.GetAnchor())
		return &node
	}
	node.Name = process.Name + "/" + cmp.Or(anchor.Tower.Name, anchor.Name)
	node.Location, node.HasLocation = anchor.Location, anchor.HasLocation
	cached, _ := f.cellNodes.LoadOrStore(id, &node)
	return cached.(*Station)
}
