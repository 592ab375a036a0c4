package feed

import (
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// DecodeReportedRevision returns the Health.Revision of a report, without the cost of its entries.
func DecodeReportedRevision(body []byte) (fleet.Revision, error) {
	var report Report
	err := codec.DecodePrefix(body, func(c *codec.Coder) { report.codeHeader(c) })
	return report.Health.Revision, err
}
