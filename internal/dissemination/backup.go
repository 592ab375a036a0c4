package dissemination

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// A plan whose last levels may be late names a backup hub: a member that exchanges levels with all the others
// in two hops, beside the area route. Its frames are shared with no other decision, so it starts at the last
// level at which it can make up the delay. Most decisions have ended by then. Only the level and the time
// decide that, never the threshold.

// backupState is what a member keeps for the backup hub.
type backupState struct {
	// The member claimed level 1 at firstClaimAt, and its current level at lastClaimAt.
	firstClaimAt, lastClaimAt time.Duration
	// squareSum is over the seconds of the levels between them.
	squareSum             float64
	isContacted, isActive bool
}

// reviewBackup follows the claim of a new level.
func (m *Member) reviewBackup(now clock.Now, level protocol.Level) {
	p, state := &m.pacer, &m.backup
	if state.firstClaimAt == 0 {
		state.firstClaimAt, state.lastClaimAt = now.Mono, now.Mono
	}
	elapsed := (now.Mono - state.lastClaimAt).Seconds()
	state.lastClaimAt, state.squareSum = now.Mono, state.squareSum+elapsed*elapsed
	if state.isActive || level+backupContactLevels < p.Backup.FirstLevel || level < 2 || int(level) >= p.rounds {
		return
	}
	levelCount, remainingCount := float64(level-1), float64(p.rounds-int(level))
	mean := (now.Mono - state.firstClaimAt).Seconds() / levelCount
	deviation := math.Sqrt(max(state.squareSum/levelCount-mean*mean, 0) * remainingCount)
	timeLeft := (p.getCutoff(protocol.Level(p.rounds)) - now.Mono).Seconds() - 1*deviation
	isNeededWithin := func(leadLevels float64) bool {
		return timeLeft < remainingCount*mean && timeLeft < remainingCount*p.Backup.LevelTime.Seconds()+leadLevels*mean
	}
	switch {
	case m.hub == m.node.self && level >= p.Backup.FirstLevel && isNeededWithin(wire.BackupLeadLevels):
		state.isActive = true
		m.startHub(now, wire.Pace{Topology: wire.TopologyStar, IsLossy: true, LevelTime: p.Backup.LevelTime, FixedTime: p.Backup.LevelTime, Interval: p.Backup.Interval})
	case !state.isContacted && isNeededWithin(wire.BackupLeadLevels+1):
		// The handshake is then done when the hub starts, and a NAT lets its frames in.
		state.isContacted = true
		m.node.transport.EnsureLink(m.hub).Probe(now)
	}
}
