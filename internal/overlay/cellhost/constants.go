package cellhost

import "time"

const (
	// maxCellCount is the number of cells from which a frame starts no further one. The cores are exhausted by far fewer busy cells.
	maxCellCount = 1 << 13
	// maxCellsPerStation is how many cells the frames of one station can start between two fleet changes. It covers the largest group.
	maxCellsPerStation = 64
	// idleCellLifetime is how long a cell that the fleet file does not assign outlives its last frame. It spans several keepalives.
	idleCellLifetime = 2 * time.Minute
	// maxInboxCount deliveries can wait for one node, which is over a second of a full tower's frames.
	maxInboxCount = 1 << 13
	// maxPeerSilence is how long a process counts as reachable while some of the links to it are suspected.
	maxPeerSilence = 2 * time.Second
	// Timers that are late by over minStall, which a tick and a garbage collection are not, show a stall. The mean over stallWindow
	// counts at most maxStall of each, so that one pause weighs little.
	minStall, maxStall, stallWindow = 20 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
	// bundleDelay is how long a frame for another wired relay waits for others to share its datagram.
	bundleDelay = time.Millisecond
)
