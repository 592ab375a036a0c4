package fleet

// IsRetired reports whether id belonged to a station that has been removed. An ID from a later fleet file is not retired.
func (f *Fleet) IsRetired(id StationID) bool { return id < f.nextID && f.FindByID(id) == nil }
