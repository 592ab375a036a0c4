package history

// Tee is a Sink that appends to each of its elements.
type Tee []Sink

// Append implements Sink.
func (t Tee) Append(entry *Entry) {
	for _, sink := range t {
		sink.Append(entry)
	}
}
