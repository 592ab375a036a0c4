package api

import (
	"strconv"
	"strings"
	"time"
)

// voidApprovals is called when a controller with rechecks starts to count as connected. It requires the mutex.
func (h *Hub) voidApprovals() {
	h.approvalsVoidedAt.Store(int64(h.readClock(time.Now()).Uptime))
	h.approvalGeneration++
}

// isCheckCurrent reports whether the check behind a yes began after the approvals were last voided. A request can
// wait in a buffer for a whole absence of its controller. checkedAt is the header Gonogo-Checked-At, and may be empty.
func (h *Hub) isCheckCurrent(checkedAt string) bool {
	process, uptimeText, _ := strings.Cut(checkedAt, " ")
	uptime, err := time.ParseDuration(uptimeText)
	return checkedAt == "" || err == nil && process == strconv.FormatUint(h.epoch, 16) && int64(uptime) >= h.approvalsVoidedAt.Load()
}
