package feed

// Receipt identifies a state of a centre's disk, for one station: a series, and a count of the reports stored in it. A
// centre starts a new series whenever it opens its disk, so a restored copy never continues a series that the original did.
type Receipt uint64

const receiptSeriesBits = 32

// StartReceiptSeries returns the first Receipt of series.
func StartReceiptSeries(series uint32) Receipt { return Receipt(series).GetNext() }

// GetNext returns the Receipt after one more report.
func (r Receipt) GetNext() Receipt { return r + 1<<receiptSeriesBits }

// Covers reports whether a disk in the state r holds every report up to other, which is not zero.
func (r Receipt) Covers(other Receipt) bool {
	return other != 0 && r.getSeries() == other.getSeries() && r >= other
}

func (r Receipt) getSeries() uint32 { return uint32(r) }
