package database

const (
	// maxReserveBytes holds the temporary files of the compactions, and weeks of alarms and operators' calls.
	maxReserveBytes = 2 << 30
	// maxReserveShare limits the reserve of a small disk.
	maxReserveShare = 0.05
)

// CheckSpace updates IsShortOfSpace. A full disk takes no alarms, so the history must stop growing before that.
func (d *Database) CheckSpace() error {
	usage, err := d.disk.options.FS.GetDiskUsage(d.disk.options.Directory)
	if err != nil {
		return err
	}
	reserveBytes := min(maxReserveBytes, uint64(maxReserveShare*float64(usage.TotalBytes)))
	switch isShort := usage.AvailBytes < reserveBytes; {
	case d.isShortOfSpace.Swap(isShort) == isShort:
	case isShort:
		d.disk.options.Logger.Error("the disk is nearly full; stations send only alarms, and keep the rest", "free_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	default:
		d.disk.options.Logger.Info("the disk has space again", "free_bytes", usage.AvailBytes)
	}
	return nil
}

// IsShortOfSpace reports whether the last CheckSpace found less free space than the reserve.
func (d *Database) IsShortOfSpace() bool { return d.isShortOfSpace.Load() }
