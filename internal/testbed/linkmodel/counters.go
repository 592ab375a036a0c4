package linkmodel

import "time"

// Drop is the cause for which a datagram was dropped.
type Drop uint8

// Causes of a drop.
const (
	NotDropped Drop = iota
	DropLoss
	DropFade
	DropSenderQueue
	DropUplinkQueue
	DropDownlinkQueue
	DropReceiverQueue
	DropOversize
	DropTowerOutage
	DropStationOutage
	DropLinkCut
	DropPartition
	DropNAT
	dropCauseCount
)

var dropNames = [dropCauseCount]string{
	NotDropped: "none", DropLoss: "loss", DropFade: "fade",
	DropSenderQueue: "sender_link_queue", DropUplinkQueue: "tower_up_queue",
	DropDownlinkQueue: "tower_down_queue", DropReceiverQueue: "receiver_link_queue",
	DropOversize: "oversize", DropTowerOutage: "tower_outage", DropStationOutage: "station_outage",
	DropLinkCut: "link_cut", DropPartition: "partition", DropNAT: "nat",
}

func (d Drop) String() string { return dropNames[d] }

// Counters is the traffic of one shard, or a sum over shards. A drop counts at the shard where it happens.
type Counters struct {
	// Datagrams and Bytes count what stations sent. Bytes includes HeaderBytes.
	Datagrams, Bytes uint64
	// BackupBytes is the part of Bytes that was sent from or to a backup link.
	BackupBytes uint64
	// Delivered excludes the second copies that Duplicated counts.
	Delivered, Duplicated uint64
	Drops                 [dropCauseCount]uint64
	// UplinkBusy and DownlinkBusy are the tower's transmit times; over elapsed time, its utilization.
	UplinkBusy, DownlinkBusy time.Duration
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Datagrams += other.Datagrams
	c.Bytes += other.Bytes
	c.BackupBytes += other.BackupBytes
	c.Delivered += other.Delivered
	c.Duplicated += other.Duplicated
	c.UplinkBusy += other.UplinkBusy
	c.DownlinkBusy += other.DownlinkBusy
	for cause, count := range other.Drops {
		c.Drops[cause] += count
	}
}

// GetDropsByName returns the nonzero drop counts, keyed by the name of the cause.
func (c *Counters) GetDropsByName() map[string]uint64 {
	drops := map[string]uint64{}
	for cause, count := range c.Drops {
		if count > 0 {
			drops[Drop(cause).String()] = count
		}
	}
	return drops
}
