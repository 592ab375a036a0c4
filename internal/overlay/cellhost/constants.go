package cellhost

import "time"

const (
	// maxCellCount bounds the memory of a process. Its cores are exhausted by far fewer busy cells.
	maxCellCount = 1 << 13
	// maxInboxCount deliveries can wait for one node, which is over a second of a full tower's frames.
	maxInboxCount = 1 << 13
	// maxPeerSilence is how long a process counts as reachable while some of the links to it are suspected.
	maxPeerSilence = 2 * time.Second
	// bundleDelay is how long a frame for another wired relay waits for others to share its datagram.
	bundleDelay = time.Millisecond
)
