package feed

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Limits of the texts and lists that the decision package does not limit.
const (
	maxVersionBytes = 64
	maxReasonBytes  = 160
)

// Health is a station's own state.
type Health struct {
	IsReady, IsDraining, HasController bool
	Revision                           fleet.Revision
	Version, NotReadyReason            string
	// IsLinkDown is indexed by fleet.UplinkID, and is false at a station without a backup link.
	IsLinkDown [fleet.UplinkCount]bool
	// HasUntestedLink means that IsLinkDown may lack a link, as after a restart.
	HasUntestedLink bool
}

// CodeHealth codes health, and returns whether that included its texts. An encoder omits them unless withTexts.
func CodeHealth(c *codec.Coder, health *Health, withTexts bool) bool {
	c.Flags(&health.IsReady, &health.IsDraining, &health.HasController, &withTexts, &health.IsLinkDown[fleet.Primary], &health.IsLinkDown[fleet.Backup], &health.HasUntestedLink)
	codeUint32(c, (*uint32)(&health.Revision))
	if withTexts {
		c.Text(&health.Version, maxVersionBytes)
		c.Text(&health.NotReadyReason, maxReasonBytes)
	}
	return withTexts
}

func codeUint32(c *codec.Coder, value *uint32) {
	encoded := binary.BigEndian.AppendUint32(nil, *value)
	if c.Fixed(encoded); c.IsDecoding() {
		*value = binary.BigEndian.Uint32(encoded)
	}
}

// Report goes from a station to a centre.
type Report struct {
	Sequence uint32
	// Receipt is the newest Acknowledgement.Receipt that the station's process has seen, or zero.
	// It shows the centre that the station has restarted, or that the centre has lost reports.
	Receipt Receipt
	// ResumeFrom is the creation time from which the station would have to report its decisions again
	// if it lost its memory. The centre stores it, so that reporting costs the station no disk write.
	ResumeFrom time.Time
	Health     Health
	// HasTexts means that Health.Version and Health.NotReadyReason are included.
	HasTexts bool
	// IsBehind means that the station has yet to deliver entries from before a start or an outage at either end.
	// When that ends, a report follows at once.
	IsBehind bool
	// Name is the station's in the fleet file of Health.Revision. It is set after Acknowledgement.NeedsName.
	Name string
	// Equipment and Traffic may be nil.
	Equipment *EquipmentUpdate
	Traffic   *Traffic
	// Backlog is nil if the station has none, or if it has IsBehind and cannot tell the age.
	Backlog *Backlog
	// Disk is nil once the centre has acknowledged it.
	Disk    *DiskHistory
	Entries []*Entry
}

// Backlog describes the changes that are neither in a report nor acknowledged.
type Backlog struct {
	// AgeSeconds is the time for which the oldest has waited, rounded up.
	AgeSeconds uint32
}

// GetLag returns the age of the oldest change that a centre with this report may lack.
func (r *Report) GetLag() (lag time.Duration, isKnown bool) {
	if r.Backlog == nil {
		return 0, !r.IsBehind
	}
	return time.Duration(r.Backlog.AgeSeconds) * time.Second, true
}

// Encode returns the body of the request.
func (r *Report) Encode() []byte { return codec.Encode(r.codeFields) }

// DecodeReport returns a report that does not alias body.
func DecodeReport(body []byte) (*Report, error) {
	report, c := new(Report), codec.NewDecoder(body)
	report.codeFields(c)
	return report, c.Finish()
}

// codeHeader codes the fields up to Health.
func (r *Report) codeHeader(c *codec.Coder) (hasExtension bool) {
	codeUint32(c, &r.Sequence)
	codec.Unsigned(c, &r.Receipt, math.MaxUint64)
	c.Time(&r.ResumeFrom)
	hasName, hasExtension := r.Name != "", r.Equipment != nil || r.Traffic != nil || r.Backlog != nil || r.Disk != nil
	if c.Flags(&hasName, &r.IsBehind, &hasExtension); hasName {
		c.Text(&r.Name, fleet.MaxNameBytes)
	}
	r.HasTexts = CodeHealth(c, &r.Health, r.HasTexts)
	return hasExtension
}

func (r *Report) codeFields(c *codec.Coder) {
	if r.codeHeader(c) {
		c.Delimited(func(c *codec.Coder) {
			codec.Optional(c, &r.Equipment, func(update *EquipmentUpdate) { update.codeFields(c) })
			codec.Optional(c, &r.Traffic, func(traffic *Traffic) { traffic.codeFields(c) })
			if r.Backlog != nil || r.Disk != nil || c.HasInput() {
				codec.Optional(c, &r.Backlog, func(backlog *Backlog) { codec.Unsigned(c, &backlog.AgeSeconds, math.MaxUint32) })
			}
			if r.Disk != nil || c.HasInput() {
				codec.Optional(c, &r.Disk, func(disk *DiskHistory) { disk.CodeFields(c) })
			}
		})
	}
	var entries entryCoder
	for _, entry := range r.Entries {
		entries.codeEntry(c, entry)
	}
	for c.HasInput() {
		r.Entries = append(r.Entries, new(Entry))
		entries.codeEntry(c, r.Entries[len(r.Entries)-1])
	}
}

// skipExtension passes over the fields that a later release has added.
func skipExtension(c *codec.Coder, isPresent bool) {
	if isPresent {
		c.Delimited(func(*codec.Coder) {})
	}
}

// Acknowledgement says that a report is on the centre's disk.
type Acknowledgement struct {
	// Sequence is that of the report. It is not encoded.
	Sequence uint32
	// Earlier has bit N set if the report Sequence-1-N is on that disk too.
	Earlier uint8
	Receipt Receipt
	// MustResume tells the station to report its decisions again, from the creation time ResumeFrom.
	MustResume bool
	ResumeFrom time.Time
	// ReportedAt goes with MustResume: when the station last reported before it, or zero.
	ReportedAt time.Time
	// LostBefore goes with MustResume: the station's last DiskHistory.LostBefore, or zero.
	LostBefore time.Time
	// IsThrottling tells the station to keep all but its urgent entries, until an acknowledgement without it.
	IsThrottling bool
	// NeedsName asks for Report.Name, while the station has a fleet file that the centre has not had.
	NeedsName bool
	// NeedsEquipment asks for all items again, since the centre lacks those that precede the next Report.Equipment.
	NeedsEquipment bool
}

// earlierMask keeps Acknowledgement.Earlier in one byte.
const earlierMask = 1<<7 - 1

// covers reports whether the report with that sequence is on the centre's disk.
func (a *Acknowledgement) covers(sequence uint32) bool {
	return (uint32(a.Earlier)<<1|1)>>(a.Sequence-sequence)&1 != 0
}

// AddEarlier sets Earlier from the previous acknowledgement for the same station, if there was one.
func (a *Acknowledgement) AddEarlier(previous *Acknowledgement) {
	if previous.Receipt != 0 && !previous.MustResume {
		a.Earlier = uint8((uint32(previous.Earlier)<<1|1)<<(a.Sequence-previous.Sequence)>>1) & earlierMask
	}
}

// Encode returns the body of the reply.
func (a *Acknowledgement) Encode() []byte { return codec.Encode(a.codeFields) }

// DecodeAcknowledgement reads the reply to the report with the given sequence.
func DecodeAcknowledgement(body []byte, sequence uint32) (*Acknowledgement, error) {
	acknowledgement := &Acknowledgement{Sequence: sequence}
	return acknowledgement, codec.DecodePrefix(body, acknowledgement.codeFields)
}

func (a *Acknowledgement) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &a.Earlier, earlierMask)
	codec.Unsigned(c, &a.Receipt, math.MaxUint64)
	if c.Flags(&a.MustResume, &a.IsThrottling, &a.NeedsName, &a.NeedsEquipment); a.MustResume {
		c.Time(&a.ResumeFrom)
		c.Time(&a.ReportedAt)
		if !c.IsDecoding() || c.HasInput() {
			c.Time(&a.LostBefore)
		}
	}
}
