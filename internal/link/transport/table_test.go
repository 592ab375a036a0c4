package transport

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

var isDeepModel = flag.Bool("deep-model", false, "check the level encoding within larger bounds, which takes minutes and some GB")

// The model runs parityWriter, parityReader and carrierSet for two channels in one direction. Any
// frame may arrive at any time, any number of times, or never. An acknowledgement is instant, since
// delaying it equals delaying the frames that arrive meanwhile.
const (
	modelChannelCount = 2
	maxModelSteps     = 6
	// modelFirstLevel leaves room for a level to decrease.
	modelFirstLevel = 2
)

// rule is an obligation of the code that calls the table.
type rule string

const (
	ruleNone             rule = ""
	ruleFlipAfterAck     rule = "a parity changes only after an acknowledgement"
	ruleRepeatFlips      rule = "every frame repeats an unacknowledged change"
	ruleNewestParities   rule = "parities are read from the newest frame only"
	ruleClosedDisplaces  rule = "an entry of a closed channel displaces the slot's owner"
	ruleAckOwnFrames     rule = "only a frame with the newest value acknowledges it"
	ruleRestartDropsBoth rule = "a restart of the sender clears the receiver"
)

// modelValue is a level, or zero for KindVoted.
type modelValue uint8

func (v modelValue) expand() wire.Value {
	if v == 0 {
		return wire.Value{Kind: wire.KindVoted}
	}
	return wire.Value{Kind: wire.KindLevel, Level: protocol.Level(v)}
}

type modelChannel struct {
	out                              outbound
	in                               inbound
	carriers                         carrierSet
	isPending                        bool
	isSenderClosed, isReceiverClosed bool
	// history[:setCount] was set, and history[:deliveredEnd] ends with the receiver's value.
	history                [maxModelSteps]modelValue
	setCount, deliveredEnd uint8
}

func (c *modelChannel) closeSender() {
	c.isSenderClosed, c.isPending, c.out, c.carriers = true, false, outbound{}, carrierSet{}
}

func (c *modelChannel) closeReceiver() { c.isReceiverClosed, c.in, c.deliveredEnd = true, inbound{}, 0 }

type modelEntry struct {
	isPresent, parity bool
	value             modelValue
	slot              int8
}

type modelFrame struct {
	entries [modelChannelCount]modelEntry
	// setCounts dates the frame: it cannot deliver a value that was set later.
	setCounts                      [modelChannelCount]uint8
	firstSlot, slotCount, parities uint8
}

type modelState struct {
	writer               parityWriter
	reader               parityReader
	channels             [modelChannelCount]modelChannel
	frames               [maxModelSteps]modelFrame
	frameCount, setCount int
	// Frames below firstFrame belong to a process that has ended, and the session drops them.
	firstFrame int
	hasFlipped bool
	// Bit i of arrived is set if frame largest-i arrived.
	largest, arrived uint64
}

func (s *modelState) getOrCreateChannel(in *inbound) int {
	for index := range s.channels {
		if in == &s.channels[index].in {
			return index
		}
	}
	return -1
}

func (s *modelState) copyFrom(other *modelState) {
	slots := append(s.reader.slots[:0], other.reader.slots...)
	*s = *other
	s.reader.slots = slots
	for slot := range slots {
		if owner := slots[slot].owner; owner != nil {
			slots[slot].owner = &s.channels[other.getOrCreateChannel(owner)].in
		}
	}
}

type modelKey struct {
	channels [modelChannelCount]struct {
		history [maxModelSteps]modelValue
		numbers [14]uint8
		flags   [5]bool
	}
	frames     [maxModelSteps]modelFrame
	slots      [modelChannelCount][2]int8
	link       [7]uint8
	hasFlipped bool
}

func (s *modelState) computeHash(seed maphash.Seed) uint64 {
	key := modelKey{frames: s.frames, hasFlipped: s.hasFlipped, link: [...]uint8{
		uint8(s.writer.parities[0]), uint8(s.writer.used[0]), uint8(s.reader.parities[0]), uint8(s.frameCount), uint8(s.firstFrame), uint8(s.largest), uint8(s.arrived),
	}}
	for index := range s.channels {
		c, k := &s.channels[index], &key.channels[index]
		k.history, k.flags = c.history, [...]bool{c.isPending, c.isSenderClosed, c.isReceiverClosed, c.out.isFlip, c.in.entry.Parity}
		k.numbers = [...]uint8{
			c.setCount, c.deliveredEnd, uint8(c.out.slot), uint8(c.out.highestLevel), uint8(c.carriers.bits), uint8(c.carriers.last), uint8(c.carriers.runStart),
			uint8(c.in.value.Kind), uint8(c.in.value.Level), uint8(c.in.entry.Value.Kind), uint8(c.in.entry.Value.Level), uint8(c.in.entry.Slot), uint8(c.in.entryEnd),
			uint8(len(s.reader.slots)),
		}
	}
	for slot, binding := range s.reader.slots {
		key.slots[slot] = [...]int8{int8(s.getOrCreateChannel(binding.owner)), int8(binding.entryEnd)}
	}
	return maphash.Comparable(seed, key)
}

// step is one transition. Its kind gives the meaning of its arguments.
type step struct {
	kind          string
	first, second int
}

type modelBounds struct {
	channelLimit, frameLimit, valueLimit int
	// Without hasAllValues each value is the next level.
	hasAllValues bool
}

type model struct {
	modelBounds
	removedRule rule
	seed        maphash.Seed
	visited     map[uint64]struct{}
	trace       []step
	flipCount   int
}

func (m *model) listSteps(s *modelState) (steps []step) {
	entryMask := 0
	canSet := s.setCount < m.valueLimit && s.frameCount < m.frameLimit
	for index := range m.channelLimit {
		c := &s.channels[index]
		// The channels are symmetric, so the first is set first.
		if !c.isSenderClosed && canSet && (index == 0 || s.setCount > 0) {
			values := listNextValues(c)
			if !m.hasAllValues {
				values = values[:1]
			}
			for _, value := range values {
				steps = append(steps, step{"set", index, value})
			}
		}
		if !c.isSenderClosed && c.setCount > 0 && s.frameCount < m.frameLimit {
			steps = append(steps, step{"close sender", index, 0})
		}
		if !c.isReceiverClosed && c.setCount > 0 && m.channelLimit > 1 {
			steps = append(steps, step{"close receiver", index, 0})
		}
		if c.isPending && !c.out.isFlip {
			entryMask |= 1 << index
		}
	}
	for mask := 0; mask <= entryMask && s.frameCount < m.frameLimit && s.setCount > 0; mask++ {
		// Until the first change every parity is zero at both ends, so a range of them has no effect.
		if mask&^entryMask == 0 && s.hasFlipped {
			steps = append(steps, step{"send", mask, 1})
		}
		if mask&^entryMask == 0 && (s.hasFlipped || mask != 0) {
			steps = append(steps, step{"send", mask, 0})
		}
	}
	for counter := s.firstFrame; counter < s.frameCount; counter++ {
		steps = append(steps, step{"deliver", counter, 0})
	}
	if s.arrived != 0 {
		steps = append(steps, step{"acknowledge", 0, 0})
	}
	if s.firstFrame == 0 && s.frameCount > 0 && canSet && m.channelLimit > 1 && s.channels[1].setCount == 0 {
		steps = append(steps, step{"restart sender", 0, 0})
	}
	return steps
}

// listNextValues returns the next level, one that skips, an earlier one, and KindVoted or after it the same level.
func listNextValues(c *modelChannel) []int {
	for _, value := range slices.Backward(c.history[:c.setCount]) {
		if level := int(value); level > 0 {
			other := 0
			if c.out.value.Kind == wire.KindVoted {
				other = level
			}
			if level > modelFirstLevel {
				return []int{level + 1, level + 2, modelFirstLevel, other}
			}
			return []int{level + 1, level + 2, other}
		}
	}
	return []int{modelFirstLevel}
}

func (m *model) applyStep(s *modelState, next step) error {
	switch next.kind {
	case "set":
		c := &s.channels[next.first]
		s.writer.setValue(&c.out, modelValue(next.second).expand(), !c.isPending || m.removedRule == ruleFlipAfterAck)
		c.history[c.setCount], c.isPending, s.hasFlipped = modelValue(next.second), true, s.hasFlipped || c.out.isFlip
		c.setCount++
		s.setCount++
		if m.removedRule != ruleAckOwnFrames || c.setCount == 1 {
			c.carriers = carrierSet{}
		}
	case "close sender":
		c := &s.channels[next.first]
		s.writer.freeSlot(&c.out)
		c.closeSender()
	case "close receiver":
		s.reader.unbind(&s.channels[next.first].in)
		s.channels[next.first].closeReceiver()
	case "restart sender":
		// The first channel belongs to the old process, and the second to the new one.
		old := &s.channels[0]
		s.writer, s.firstFrame, s.largest, s.arrived = parityWriter{}, s.frameCount, 0, 0
		old.closeSender()
		if m.removedRule != ruleRestartDropsBoth {
			s.reader = parityReader{}
			old.closeReceiver()
		}
	case "send":
		m.sendFrame(s, next.first, next.second != 0)
	case "deliver":
		return m.deliverFrame(s, uint64(next.first))
	case "acknowledge":
		return acknowledgeFrames(s)
	}
	return nil
}

// sendFrame sends the entries in entryMask. isWide stands for other channels, whose changes widen the
// range of parities to every slot.
func (m *model) sendFrame(s *modelState, entryMask int, isWide bool) {
	frame, counter := &s.frames[s.frameCount], uint64(s.frameCount)
	s.frameCount++
	firstSlot, slotEnd := modelChannelCount, 0
	if isWide {
		firstSlot, slotEnd = 0, modelChannelCount
	}
	for index := range s.channels {
		c := &s.channels[index]
		frame.setCounts[index] = c.setCount
		switch {
		case entryMask>>index&1 != 0:
			entry := s.writer.buildEntry(&c.out, wire.Handle(index+1), false)
			frame.entries[index] = modelEntry{true, entry.Parity, modelValue(entry.Value.Level), int8(entry.Slot)}
			c.carriers.add(counter)
		case c.isPending && c.out.isFlip && (m.removedRule != ruleRepeatFlips || c.carriers.bits == 0):
			firstSlot, slotEnd = min(firstSlot, c.out.slot), max(slotEnd, c.out.slot+1)
			c.carriers.add(counter)
		}
	}
	if slotEnd > 0 {
		frame.firstSlot, frame.slotCount, frame.parities = uint8(firstSlot), uint8(slotEnd-firstSlot), uint8(s.writer.parities[0])
	}
}

func (m *model) deliverFrame(s *modelState, counter uint64) error {
	frame, isNewest := &s.frames[counter], s.arrived == 0 || counter > s.largest
	if isNewest {
		s.largest, s.arrived = counter, s.arrived<<(counter-s.largest)
	}
	s.arrived |= 1 << (s.largest - counter)
	var changed []*inbound
	for index, sent := range frame.entries {
		c := &s.channels[index]
		entry := wire.Entry{Handle: wire.Handle(index + 1), Value: sent.value.expand(), Slot: int(sent.slot), Parity: sent.parity}
		switch {
		case !sent.isPresent:
		case !c.isReceiverClosed:
			if s.reader.applyEntry(&c.in, &entry, counter) {
				changed = append(changed, &c.in)
			}
		case m.removedRule != ruleClosedDisplaces:
			s.reader.applyEntry(nil, &entry, counter)
		}
	}
	if isNewest || m.removedRule == ruleNewestParities {
		parities, entryCount := wire.Parities{First: int(frame.firstSlot), Count: int(frame.slotCount)}, len(changed)
		parities.Words[0] = uint64(frame.parities)
		changed = s.reader.applyParities(&parities, changed)
		m.flipCount += len(changed) - entryCount
	}
	for index := range s.channels {
		c := &s.channels[index]
		if c.isReceiverClosed && slices.Contains(changed, &c.in) {
			return fmt.Errorf("closed channel %d got a value", index)
		}
		if c.isReceiverClosed || c.in.value.Kind == wire.KindNone {
			continue
		}
		first, end := max(c.deliveredEnd, 1)-1, c.deliveredEnd
		if slices.Contains(changed, &c.in) {
			end = max(end, frame.setCounts[index])
		}
		offset := slices.Index(c.history[first:end], modelValue(c.in.value.Level))
		if offset < 0 {
			return fmt.Errorf("channel %d has level %d, expected one of %v", index, c.in.value.Level, c.history[first:end])
		}
		c.deliveredEnd = first + uint8(offset) + 1
	}
	return nil
}

func acknowledgeFrames(s *modelState) error {
	for index := range s.channels {
		c := &s.channels[index]
		if c.isPending && c.carriers.hasArrived(s.largest, s.arrived) {
			c.isPending, c.carriers = false, (carrierSet{})
			if !c.isReceiverClosed && c.in.value != c.out.value {
				return fmt.Errorf("channel %d: level %d is acknowledged, but the receiver has %d", index, c.out.value.Level, c.in.value.Level)
			}
		}
	}
	return nil
}

func (m *model) explore(s *modelState) error {
	var successor modelState
	for _, next := range m.listSteps(s) {
		successor.copyFrom(s)
		m.trace = append(m.trace, next)
		if err := m.applyStep(&successor, next); err != nil {
			return fmt.Errorf("%w, after %v", err, m.trace)
		}
		hash := successor.computeHash(m.seed)
		if _, found := m.visited[hash]; !found {
			m.visited[hash] = struct{}{}
			if err := m.explore(&successor); err != nil {
				return err
			}
		}
		m.trace = m.trace[:len(m.trace)-1]
	}
	return nil
}

func runModel(removedRule rule, bounds modelBounds) (*model, error) {
	m := &model{removedRule: removedRule, modelBounds: bounds, seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
	var initial modelState
	for index := range initial.channels {
		initial.channels[index].out.slot = wire.NoSlot
	}
	return m, m.explore(&initial)
}

// Every value that a channel delivers was set on it, in the order of setting and before its frame
// was sent, and an acknowledged value is the receiver's.
func TestLevelEncodingCannotBeMisread(t *testing.T) {
	testutil.SkipIfShort(t)
	allBounds := []modelBounds{
		{channelLimit: 1, frameLimit: 4, valueLimit: 4, hasAllValues: true},
		{channelLimit: 2, frameLimit: 3, valueLimit: 3, hasAllValues: true},
		{channelLimit: 2, frameLimit: 4, valueLimit: 3},
	}
	if *isDeepModel {
		allBounds = []modelBounds{
			{channelLimit: 1, frameLimit: 5, valueLimit: 5, hasAllValues: true},
			{channelLimit: 2, frameLimit: 4, valueLimit: 4, hasAllValues: true},
			{channelLimit: 2, frameLimit: 5, valueLimit: 4},
		}
	}
	for _, bounds := range allBounds {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) {
			t.Parallel()
			m, err := runModel(ruleNone, bounds)
			if err != nil {
				t.Fatal(err)
			}
			if m.flipCount == 0 {
				t.Fatal("no level travelled as a parity")
			}
			t.Logf("%d states, %d transitions with a parity change", len(m.visited), m.flipCount)
		})
	}
}

// This run is longer than the model's bounds.
func TestLateEntryDoesNotTakeASlotThatItsOwnerHasBoundAgain(t *testing.T) {
	var m model
	var s modelState
	s.channels[0].out.slot, s.channels[1].out.slot = wire.NoSlot, wire.NoSlot
	for _, next := range []step{
		{"set", 0, 2}, {"send", 1, 0}, {"set", 0, 0}, {"set", 1, 2}, {"send", 2, 0}, {"close sender", 1, 0}, {"set", 0, 2}, {"send", 1, 0},
		{"deliver", 0, 0}, {"deliver", 2, 0}, {"deliver", 1, 0}, {"acknowledge", 0, 0}, {"set", 0, 3}, {"send", 0, 0}, {"deliver", 3, 0}, {"acknowledge", 0, 0},
	} {
		require.NoError(t, m.applyStep(&s, next))
	}
	require.Equal(t, 1, m.flipCount, "the number of parity changes")
}

func TestModelFindsAViolationWithoutEachRule(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, removedRule := range []rule{ruleFlipAfterAck, ruleRepeatFlips, ruleNewestParities, ruleClosedDisplaces, ruleAckOwnFrames, ruleRestartDropsBoth} {
		t.Run(string(removedRule), func(t *testing.T) {
			_, err := runModel(removedRule, modelBounds{channelLimit: 2, frameLimit: 3, valueLimit: 3})
			if err == nil {
				t.Fatal("the model found no violation")
			}
			t.Log(err)
		})
	}
}
