package transport

import "time"

// minSilentLinkCount links fade independently, so that their silence at once shows an outage of the tower.
const minSilentLinkCount = 4

// IsCellSilent reports whether a wired relay's tower seems dark: several members are overdue, and none has been heard
// for a timeout. In fades that shows seconds before any one link is suspected.
func (t *Transport) IsCellSilent(now time.Duration) bool {
	if !t.self.RelayOnly {
		return false // A fade of a field relay's own link silences its cell too.
	}
	overdueCount := 0
	for _, l := range t.links {
		switch {
		case !l.role.IsInCell:
		case l.GetSilence(now) < l.path.getTimeout():
			return false
		case now >= l.overdueAt && !l.isSuspected:
			overdueCount++
		}
	}
	return overdueCount >= minSilentLinkCount
}
