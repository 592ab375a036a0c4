package transport

// GetStretch returns the factor by which the station's links multiply their reserved intervals.
func (t *Transport) GetStretch() float64 { return t.scheduler.GetStretch() }
