package history

// Sink consumes one part. Append is safe for concurrent use. It retains neither entry nor anything
// that entry points to. A Sink that can fail reports its first error when it is closed.
type Sink interface {
	Append(entry *Entry)
}

// Tee is a Sink that appends to each of its elements.
type Tee []Sink

// Append implements Sink.
func (t Tee) Append(entry *Entry) {
	for _, sink := range t {
		sink.Append(entry)
	}
}
