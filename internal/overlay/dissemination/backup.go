package dissemination

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// reviewBackup follows a claim, in a decision whose plan names a backup hub: a member that exchanges levels
// with all the others in two hops, beside the area route. Its frames are shared with no other decision, so it
// starts at the last level at which it can make up the delay. Most decisions have ended by then.
func (m *Member) reviewBackup(now clock.Now) {
	p, backup := &m.pacer, m.pacer.Backup
	switch {
	case m.hasStartedBackup:
	case m.hub == m.node.self && p.level >= backup.FirstLevel && p.needsLevelTime(now.Mono, backup.LevelTime, wire.BackupLeadLevels):
		m.hasStartedBackup = true
		m.startHub(now, wire.Pace{Topology: wire.TopologyStar, IsLossy: true, LevelTime: backup.LevelTime, FixedTime: backup.LevelTime, Interval: backup.Interval})
	case m.hub != m.node.self && p.level+wire.BackupLeadLevels >= backup.FirstLevel && p.needsLevelTime(now.Mono, backup.LevelTime, wire.BackupLeadLevels+1):
		// The handshake is then done when the hub starts, and a NAT lets its frames in.
		m.hasStartedBackup = true
		m.node.transport.EnsureLink(m.hub).Probe(now)
	}
}
