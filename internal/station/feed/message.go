package feed

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// The first byte of a message. Lower values belong to other control messages.
const (
	kindReport byte = 0x40 + iota
	kindAcknowledgement
	kindStartupNotification
	kindNameRequest
)

// Limits of the texts and lists that the decision package does not limit.
const (
	maxVersionBytes = 64
	maxReasonBytes  = 160
)

// IsMessage reports whether a control message belongs to this package.
func IsMessage(encoded []byte) bool { return len(encoded) > 0 && encoded[0] >= kindReport }

// Envelope is an encoded message and the node at its other end.
type Envelope struct {
	Peer    fleet.StationID
	Payload []byte
	// IsUrgent marks alarms and operators' calls. Other messages use spare capacity only.
	IsUrgent bool
	// NeedsProbe means that messages to or from Peer have been lost repeatedly, so the path needs a test,
	// and an urgent message a second path.
	NeedsProbe bool
}

// Message is a *Report, *Acknowledgement, *StartupNotification or *NameRequest.
type Message interface {
	getKind() byte
	codeFields(c *codec.Coder)
}

// Encode returns the bytes of message.
func Encode(message Message) []byte {
	c := codec.Coder{Output: []byte{message.getKind()}}
	message.codeFields(&c)
	return c.Output
}

// Decode returns a message that does not alias encoded.
func Decode(encoded []byte) (message Message, err error) {
	if len(encoded) == 0 {
		return nil, codec.ErrTruncated
	}
	switch encoded[0] {
	case kindReport:
		message = new(Report)
	case kindAcknowledgement:
		message = new(Acknowledgement)
	case kindStartupNotification:
		message = new(StartupNotification)
	case kindNameRequest:
		message = new(NameRequest)
	default:
		return nil, fmt.Errorf("message kind %#x is unknown", encoded[0])
	}
	c := codec.NewDecoder(encoded[1:])
	message.codeFields(c)
	if err := c.Finish(); err != nil {
		return nil, err
	}
	return message, nil
}

// Health is a station's own state.
type Health struct {
	IsReady, IsDraining, HasController bool
	Revision                           fleet.Revision
	Version, NotReadyReason            string
}

// CodeHealth codes health, and returns whether that included its texts. An encoder omits them unless withTexts.
func CodeHealth(c *codec.Coder, health *Health, withTexts bool) bool {
	c.Flags(&health.IsReady, &health.IsDraining, &health.HasController, &withTexts)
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
	// NeedsProbe asks the centre to test the path of its acknowledgements.
	NeedsProbe bool
	// IsBehind means that the station has yet to deliver entries from before a start or an outage at either end.
	// When that ends, a report follows at once.
	IsBehind bool
	// Name is the station's in the fleet file of Health.Revision. An earlier build rejects it, so only the report after a NameRequest has it.
	Name    string
	Entries []*Entry
}

func (*Report) getKind() byte { return kindReport }

func (r *Report) codeFields(c *codec.Coder) {
	codeUint32(c, &r.Sequence)
	codec.Unsigned(c, &r.Receipt, math.MaxUint64)
	c.Time(&r.ResumeFrom)
	hasName := r.Name != ""
	if c.Flags(&r.NeedsProbe, &hasName, &r.IsBehind); hasName {
		c.Text(&r.Name, fleet.MaxNameBytes)
	}
	r.HasTexts = CodeHealth(c, &r.Health, r.HasTexts)
	var entries entryCoder
	for _, entry := range r.Entries {
		entries.codeEntry(c, entry)
	}
	for c.HasInput() {
		r.Entries = append(r.Entries, new(Entry))
		entries.codeEntry(c, r.Entries[len(r.Entries)-1])
	}
}

// Acknowledgement says that a report is on the centre's disk.
type Acknowledgement struct {
	Sequence uint32
	// Earlier has bit N set if the report Sequence-1-N is on that disk too.
	Earlier uint8
	Receipt Receipt
	// MustResume tells the station to report its decisions again, from the creation time ResumeFrom.
	MustResume bool
	ResumeFrom time.Time
	// ReportedAt goes with MustResume: when the station last reported before it, or zero.
	ReportedAt time.Time
	// IsThrottling tells the station to keep all but its urgent entries, until an acknowledgement without it.
	IsThrottling bool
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

func (*Acknowledgement) getKind() byte { return kindAcknowledgement }

func (a *Acknowledgement) codeFields(c *codec.Coder) {
	codeUint32(c, &a.Sequence)
	codec.Unsigned(c, &a.Earlier, earlierMask)
	codec.Unsigned(c, &a.Receipt, math.MaxUint64)
	if c.Flags(&a.MustResume, &a.IsThrottling); a.MustResume {
		c.Time(&a.ResumeFrom)
		c.Time(&a.ReportedAt)
	}
}

// StartupNotification tells a station that a centre has started, so that it need not wait for its next heartbeat.
type StartupNotification struct{}

func (*StartupNotification) getKind() byte { return kindStartupNotification }

func (*StartupNotification) codeFields(*codec.Coder) {}
