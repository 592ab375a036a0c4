package feed

import (
	"cmp"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Limits of an Item.
const (
	// MaxItemNameBytes is that of the text of an action.
	MaxItemNameBytes = decision.MaxActionBytes
	MaxItemTextBytes = 160
)

// updateBytes of items leave room for an alarm in the same report.
const updateBytes = 250

// ItemKind is part of the wire format.
type ItemKind uint8

// Kinds of items.
const (
	ItemDevice ItemKind = iota
	ItemAction
	// ItemFailure is the last failure of an action.
	ItemFailure
)

// ItemKey identifies an item within a station. Name is that of a device, or the text of an action.
type ItemKey struct {
	Kind ItemKind
	Name string
}

// Item is the unit in which a station sends its controller's equipment to the centres.
type Item struct {
	ItemKey
	// Position, NotReady and Fault are those of a device.
	Position, NotReady, Fault string
	// Members is the group of an action, in increasing order. UnknownMember is a further one that the station's fleet file lacks.
	// Both are empty if the action runs with any group.
	Members       []fleet.StationID
	UnknownMember string
	// Text is the description of an action, or the cause of a failure.
	Text     string
	Decision decision.ID
	// IsInPosition is client.ActionTemplate.InPosition. It is not encoded, since a centre needs its present value, and asks for it.
	IsInPosition bool
}

// CodeFields is part of the wire format, and for ItemAction of the centre's database too.
func (i *Item) CodeFields(c *codec.Coder) {
	codec.Unsigned(c, &i.Kind, uint64(ItemFailure))
	c.Text(&i.Name, MaxItemNameBytes)
	switch i.Kind {
	case ItemDevice:
		for _, text := range []*string{&i.Position, &i.NotReady, &i.Fault} {
			c.Text(text, MaxItemTextBytes)
		}
	case ItemAction:
		decision.CodeMembers(c, &i.Members)
		c.Text(&i.UnknownMember, MaxItemTextBytes)
		c.Text(&i.Text, MaxItemTextBytes)
	default:
		c.Fixed(i.Decision[:])
		c.Text(&i.Text, MaxItemTextBytes)
	}
}

// EquipmentUpdate has the items whose last change has a version above From and up to To.
type EquipmentUpdate struct {
	// Process is random, and tells the station's processes apart. Versions count from 1 in each.
	Process uint32
	// Base is the version at which an item was last removed. The centre discards what it has from before.
	Base uint32
	// From is 0 in the first update since Base.
	From, To uint32
	// IsLast means that no item has a later version.
	IsLast bool
	Items  []Item
}

func (u *EquipmentUpdate) codeFields(c *codec.Coder) {
	codeUint32(c, &u.Process)
	for _, version := range []*uint32{&u.Base, &u.From, &u.To} {
		codec.Unsigned(c, version, math.MaxUint32)
	}
	c.Flags(&u.IsLast)
	codec.Slice(c, &u.Items, updateBytes, func(item *Item) { item.CodeFields(c) })
}

type versionedItem struct {
	Item
	encoding string
	version  uint32
}

// equipmentTable numbers the changes of a station's items, so that a centre gets only those that it lacks.
type equipmentTable struct {
	process uint32
	// items is in order of version.
	items         []versionedItem
	base, version uint32
	// promptVersion is the last change that does not wait for the next report. Only a new position or NotReady does,
	// and only while one report holds them all.
	promptVersion uint32
}

// SetEquipment takes all items, with distinct keys.
func (s *Station) SetEquipment(now clock.Now, items []Item) {
	if s.equipment.process == 0 {
		s.equipment.process = s.config.Random.Uint32() | 1
	}
	s.equipment.replaceItems(items)
	s.replaceActions(now, items)
	for _, sender := range s.senders {
		sender.wake(now)
	}
}

func (t *equipmentTable) replaceItems(items []Item) {
	previous, keptCount := map[ItemKey]versionedItem{}, 0
	for _, item := range t.items {
		previous[item.ItemKey] = item
	}
	for _, item := range items {
		if _, isKept := previous[item.ItemKey]; isKept {
			keptCount++
		}
	}
	if keptCount < len(previous) || t.version == 0 {
		t.version++
		t.base, t.promptVersion, previous = t.version, t.version, nil
	}
	t.items = t.items[:0]
	for _, item := range items {
		current := versionedItem{Item: item, encoding: string(codec.Encode(item.CodeFields))}
		earlier, isKnown := previous[item.ItemKey]
		if current.version = earlier.version; current.encoding != earlier.encoding {
			t.version++
			if current.version = t.version; !isKnown || item.Kind != ItemDevice || (item.Fault == "") != (earlier.Fault == "") {
				t.promptVersion = t.version
			}
		}
		t.items = append(t.items, current)
	}
	slices.SortFunc(t.items, func(a, b versionedItem) int { return cmp.Compare(a.version, b.version) })
}

// buildUpdate returns the changes that follow deliveredVersion, or nil if there are none.
func (t *equipmentTable) buildUpdate(deliveredVersion uint32) *EquipmentUpdate {
	if deliveredVersion >= t.version {
		return nil
	}
	update := &EquipmentUpdate{Process: t.process, Base: t.base, To: t.version, IsLast: true}
	if deliveredVersion >= t.base {
		update.From = deliveredVersion
	}
	byteCount := 0
	for index, item := range t.items {
		if item.version <= update.From {
			continue
		}
		if byteCount += len(item.encoding); byteCount > updateBytes && len(update.Items) > 0 {
			update.To, update.IsLast = t.items[index-1].version, false
			break
		}
		update.Items = append(update.Items, item.Item)
	}
	return update
}

// canSendEquipment allows one outstanding update, so that updates cannot overtake each other.
func (s *sender) canSendEquipment() bool {
	return !s.isUnreachable && !slices.ContainsFunc(s.sent, func(report *sentReport) bool { return report.Equipment != nil })
}

func (s *sender) hasPromptEquipment() bool {
	return s.equipmentVersion < s.station.equipment.promptVersion && s.canSendEquipment()
}

// acknowledgeEquipment must precede the removal of the acknowledged reports.
func (s *sender) acknowledgeEquipment(acknowledgement *Acknowledgement) {
	for _, report := range s.sent {
		if update := report.Equipment; update != nil && acknowledgement.covers(report.Sequence) && update.From <= s.equipmentVersion {
			s.equipmentVersion, s.isRepeatingEquipment = update.To, s.isRepeatingEquipment && !update.IsLast
		}
	}
	if acknowledgement.NeedsEquipment {
		s.equipmentVersion = 0
	}
}
