package engine

// CountRefusedLevels returns Status.Counters.LevelsRefused, cheaply enough to follow each Advance.
func (e *Engine) CountRefusedLevels() uint64 { return e.node.Counters.LevelsRefused }
