package linkmodel

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// LostPaths lists the sender and the receiver of datagrams that injected loss has dropped. It stops growing above history.MaxLostPaths.
type LostPaths []history.Path

// AddPaths appends paths, up to the limit.
func (l *LostPaths) AddPaths(paths ...history.Path) {
	*l = append(*l, paths[:min(len(paths), history.MaxLostPaths+1-len(*l))]...)
}

// ListIfComplete returns the value for history.Traffic.LostPaths.
func (l LostPaths) ListIfComplete() []history.Path {
	if len(l) > history.MaxLostPaths {
		return nil
	}
	slices.SortFunc(l, func(a, b history.Path) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(l)
}

// TakeLostPaths returns those that the shard has noted since the previous call.
func (s *Shard) TakeLostPaths() LostPaths {
	paths := s.lostPaths
	s.lostPaths = nil
	return paths
}
