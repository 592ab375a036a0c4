package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

func (l *Link) receiveFrame(now clock.Now, from arrival, counter uint64, frame *wire.Frame, wireBytes int) {
	t := l.transport
	if from.path == 0 && l.sharesStationOutage() {
		if silence := now.Mono - t.silentSince - l.paths.active.roundTrip; silence > outageTime || silence > minTowerOutageTime && t.isTowerUnanswered(now.Mono) {
			t.outageEndAt = now.Mono
		}
		t.silentSince = clock.Never
	}
	isFirst, isPathProbe := l.arrived == 0, frame.Paths.ProbeKind != wire.NoPathProbe
	if !isPathProbe && !isFirst && l.liveness.overdueAt == clock.Never {
		l.paths.active.wakeup.recordIdleEnd(l.getTimeWithoutFrames(now.Mono))
	}
	isNewest := isFirst || counter > l.largest
	l.unackedCount++
	if isNewest {
		distance := counter - l.largest
		if isFirst {
			distance = reorderFrameCount
		}
		l.reorder.recordNewest(now.Mono, counter, distance)
		l.paths.recordNewest(now.Mono, from, distance, isPathProbe)
		l.arrived, l.largest, l.largestAt = l.arrived<<(counter-l.largest)|1, counter, now.Mono
		l.largestHostDelay = t.receiveDelay
	} else {
		// The difference between two paths is no jitter.
		if !l.paths.hasUsedOtherPath(from, now.Mono-reorderPeriod) {
			l.reorder.recordOvertaken(now.Mono, counter, l.largest-counter)
		}
		l.arrived |= 1 << (l.largest - counter)
	}
	if !isPathProbe {
		l.paths.recordCopy(now.Mono, from, l.largest-counter, true)
		t.uplinks[from.uplink].heardAt = now.Mono
	} else if p := l.paths.recordProbe(now.Mono, from, &frame.Paths); p != nil && frame.Paths.ProbeKind == wire.PathRequest {
		l.sendPathProbe(now.Mono, p, wire.PathAnswer)
	}
	if frame.NeedsClock {
		l.clockAt = 0
	}
	if isFirst || !isPathProbe && now.Mono-l.liveness.heardAt > clockSilence {
		l.clockNeededSince = now.Mono
	}
	if isFirst || !isPathProbe {
		l.liveness.heardAt = now.Mono
	}
	if isFirst {
		// The handshake has shown that the peer is alive.
		l.liveness.startAt = 0
		l.confirmAlive(now.Mono, l.liveness.lastNeedsAck)
		l.pacer.wakeBy(now.Mono, l.pacer.spacing)
		t.emit(Event{Kind: EventConnected, Link: l})
	}
	// Acknowledgements must be read in order, since a short one is relative to the last.
	if isNewest && frame.HasAck {
		l.receiveAck(now, from, frame, wireBytes)
		if l.paths.missedCount = 0; frame.AckNow && l.paths.hasBackup() {
			l.paths.missedCount = l.countMissedFrames(now.Mono)
		}
	}
	if now.Mono < l.liveness.overdueAt {
		l.updatePaths(now.Mono)
	}
	if l.paths.active.wakeup.reviewTrial(l.largest, l.arrived) {
		l.Announce(now)
	}
	if isNewest && len(frame.Advert) > 0 {
		t.emit(Event{Kind: EventAdvert, Link: l, Message: frame.Advert})
	}
	hasNewData := l.receiveFragments(frame.Fragments)
	for index := range frame.Entries {
		entry := &frame.Entries[index]
		c := l.getOrCreateChannel(entry)
		if c == nil {
			l.reader.applyEntry(nil, entry, counter)
			hasNewData = true
		} else if l.reader.applyEntry(&c.in, entry, counter) {
			hasNewData = true
			c.announceValue()
		}
	}
	if isNewest && frame.Parities.Count > 0 {
		t.changed = l.reader.applyParities(&frame.Parities, t.changed[:0])
		for _, in := range t.changed {
			in.channel.announceValue()
		}
		hasNewData = hasNewData || len(t.changed) > 0
	}
	switch {
	case frame.AckNow:
		l.needsFullAck = true
		l.scheduleAck(now.Mono)
	case frame.AckSoon && (hasNewData || l.pacer.redundancy.Fade > 0 && now.Mono-l.pacer.lastSentAt > l.paths.active.roundTrip+l.paths.active.getReorderTime()):
		// Repeats that go on for longer than a round trip mean that the acknowledgement was lost.
		l.scheduleAck(now.Mono + l.paths.active.getAckWait())
	}
}

func (l *Link) scheduleAck(at time.Duration) {
	spacing := min(l.pacer.spacing, l.paths.active.getAckWait())
	l.ackAt = min(l.ackAt, max(at, l.pacer.getSlot(spacing)))
	l.pacer.wakeBy(l.ackAt, spacing)
}

// getOrCreateChannel returns the channel of an entry, or nil if it is closed. A value that overtakes its
// opening message waits in a channel that is not yet open.
func (l *Link) getOrCreateChannel(entry *wire.Entry) *Channel {
	key := newChannelKey(entry.Handle, !entry.IsReply)
	c, sequence := l.channels[key], uint64(entry.Handle)
	if c == nil && !entry.IsReply && !l.inbox.isDelivered(sequence) && l.inbox.isInWindow(sequence) {
		c = newChannel(l, entry.Handle, true)
		l.channels[key] = c
	}
	return c
}

func (l *Link) receiveFragments(fragments []wire.Fragment) (hasNewData bool) {
	for index := range fragments {
		fragment := &fragments[index]
		if fragment.Sequence == 0 {
			l.transport.emit(Event{Kind: EventMessage, Link: l, Message: fragment.Body})
			continue
		}
		// A repeat means that the peer has missed the acknowledgement.
		hasNewData = true
		body, first, isComplete := l.inbox.addFragment(fragment)
		switch {
		case !isComplete:
		case fragment.IsOpening:
			l.acceptChannel(wire.Handle(first), body)
		default:
			l.transport.emit(Event{Kind: EventMessage, Link: l, Message: body})
		}
	}
	return hasNewData
}

func (l *Link) acceptChannel(handle wire.Handle, opening []byte) {
	key := newChannelKey(handle, true)
	c := l.channels[key]
	if c == nil {
		c = newChannel(l, handle, true)
		l.channels[key] = c
	}
	if len(l.channels) > maxInboundChannels {
		c.Close()
		return
	}
	c.isOpen = true
	l.openCount++
	l.transport.emit(Event{Kind: EventOpened, Link: l, Channel: c, Message: opening})
	if c.in.value.Kind != wire.KindNone {
		c.announceValue()
	}
}

func (l *Link) receiveAck(now clock.Now, from arrival, frame *wire.Frame, wireBytes int) {
	next := l.transport.sessions.GetNextCounter(l.peer.ID)
	largest, ok := expandAck(frame.Ack.Largest, frame.IsFullAck, l.ackedEnd, next)
	if !ok {
		return
	}
	arrived, ackWidth := uint64(frame.Ack.Earlier)<<1|1, wire.ShortAckWidth
	isRemembered, isNew := next-largest < sentFrameCount, largest >= l.ackedEnd
	lostBefore := distantPast
	if isRemembered {
		sent := l.getSentFrame(largest)
		lostBefore, l.ackedSentAt = sent.sentAt-l.paths.active.getReorderTime(), sent.sentAt
		l.transport.clocks.RecordAck(l.peer.ID, sent.sentAt)
		if sent.hasClock {
			l.ackedClockSentAt = sent.sentAt
		}
	}
	if isNew && now.Mono-l.liveness.silentSince > outageTime+l.paths.active.roundTrip {
		// The frames of an outage have no fate, whichever acknowledgement is the first to arrive.
		l.fateCounter, l.hasFate = largest, false
	}
	if frame.IsFullAck {
		ackWidth, l.pacer.load, l.pacer.loadAt = wire.FullAckWidth, frame.Ack.Load, now.Mono
		if isRemembered && frame.Ack.Delay < wire.MaxAckDelay {
			hasQueued := l.sampleRoundTrip(now, from, frame, largest, next, wireBytes)
			// A needless repeat costs one frame, but a false loss would mislead every plan.
			// Except in its outage the loss is that of the primary path alone, which is known up to its newest arrival.
			if backupOnly := frame.Paths.BackupOnly; l.paths.isPrimaryInOutage {
				l.recordFates(largest, arrived, next, lostBefore-l.paths.active.getReorderTime(), hasQueued)
			} else if backupOnly&1 == 0 {
				l.recordFates(largest, arrived&^backupOnly, next, lostBefore-l.paths.active.getReorderTime(), hasQueued)
			}
		}
	}
	if l.paths.active.wakeup.recordAck(now.Mono, l.getSentFrame(largest).sentAt, frame.Ack.HostDelay+l.transport.receiveDelay, largest, arrived) {
		l.pacer.wakeBy(now.Mono, l.pacer.spacing)
	}
	l.isAdvertPending = l.isAdvertPending && !l.advertCarriers.hasArrived(largest, arrived)
	wasWindowOpen := len(l.outbox.queue) == 0 || l.outbox.isWindowOpen()
	l.outbox.ackItems(now.Mono, largest, arrived, ackWidth, lostBefore)
	if !wasWindowOpen {
		l.pacer.expedite(now.Mono, &l.outbox.queue[0].demand)
	}
	l.ackedEnd = largest + 1
	if isNew {
		if l.paths.source.recordAck(largest, arrived, l.liveness.isSuspected) {
			l.transport.lastSource = l.paths.source.selected
		}
		l.paths.recordReport(now.Mono, &frame.Paths)
		l.confirmAlive(now.Mono, largest)
		if l.hasWidenedSample = l.transport.clocks.HasWidenedSampleOf(l.peer.ID); l.hasWidenedSample {
			l.Announce(now)
		}
	}
}

func (l *Link) sampleRoundTrip(now clock.Now, from arrival, frame *wire.Frame, largest, next uint64, ackBytes int) (hasQueued bool) {
	t, sent := l.transport, l.getSentFrame(largest)
	roundTrip := max(now.Mono-sent.sentAt-frame.Ack.Delay, 0)
	// No decision may depend on a centre, so its clock has no vote. Nor has another node of this process.
	if frame.HasClock && !l.peer.IsCentre && l.peer.ID.GetProcess() != t.self.ID.GetProcess() {
		t.clocks.AddSample(now, l.peer.ID, frame.Clock, roundTrip)
	}
	if !l.paths.isActiveRoundTrip(sent.paths, from, &frame.Paths) {
		return false
	}
	nominal := l.paths.active.getHopTime(int(sent.wireBytes)) + l.paths.active.getHopTime(ackBytes)
	gap := l.paths.active.roundTrip / 3
	isAlone := (largest == 0 || sent.sentAt-l.getSentFrame(largest-1).sentAt >= gap) && (largest == next-1 || l.getSentFrame(largest+1).sentAt-sent.sentAt >= gap)
	// A peer that resumes from a pause repeats its acknowledgement of one old frame, and each repeat would multiply the timeout.
	if largest >= l.ackedEnd || roundTrip <= l.GetTimeout() {
		l.paths.active.addSample(roundTrip, nominal)
	}
	sample := RoundTrip{Elapsed: roundTrip, Nominal: nominal, IsUndisturbed: isAlone && sent.isQuiet && largest >= l.ackedEnd, IsQuiet: sent.isQuiet}
	sample.HostDelay = min(clock.FromSeconds(float64(sent.hostDelaySeconds))+frame.Ack.HostDelay+t.receiveDelay, roundTrip)
	l.paths.all[0].burst.recordSample(&frame.Ack, sent.sentAt, sample)
	if l.paths.active.wakeup.trial.mayHaveHeld(sent.sentAt, roundTrip) {
		return true
	}
	if sample.IsUndisturbed {
		l.paths.active.undisturbedCount++
	}
	sample.IsUndisturbed = sample.IsUndisturbed && l.paths.isActiveRepresentative()
	return t.host.RecordRoundTrip(now, l, sample)
}
