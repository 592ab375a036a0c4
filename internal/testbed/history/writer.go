package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/goccy/go-json"
)

// SyncInterval is how often the history of real processes is synced, which limits what a power
// loss takes from its end.
const SyncInterval = time.Second

const bufferBytes = 256 << 10

// Writer is a Sink that writes a file.
type Writer struct {
	file       *os.File
	stopSyncs  chan struct{}
	background sync.WaitGroup

	mutex      sync.Mutex
	compressor compressor
	buffer     *bufio.Writer
	encoder    *json.Encoder
	scratch    line
	entryCount int64
	err        error
}

// Create creates or truncates path. The extensions .gz and .zst select compression.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	compressor, err := newCompressor(path, file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	buffer := bufio.NewWriterSize(compressor, bufferBytes)
	return &Writer{file: file, stopSyncs: make(chan struct{}), compressor: compressor, buffer: buffer, encoder: json.NewEncoder(buffer)}, nil
}

// Append implements Sink.
func (w *Writer) Append(entry *Entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return
	}
	w.scratch = newLine(entry)
	if entry.Kind == KindEnd {
		w.scratch.EntryCount = w.entryCount
	}
	// A simulated history is never flushed on a timer, so that one seed gives one file.
	if w.entryCount == 0 && entry.Header != nil && entry.Header.Mode == ModeReal {
		w.background.Go(w.syncPeriodically)
	}
	w.entryCount++
	w.err = w.encoder.Encode(&w.scratch)
}

func (w *Writer) syncPeriodically() {
	ticker := time.NewTicker(SyncInterval)
	defer ticker.Stop()
	for {
		w.mutex.Lock()
		if w.err == nil {
			w.err = errors.Join(w.buffer.Flush(), w.compressor.Flush())
		}
		w.mutex.Unlock()
		// The sync is outside the lock, so a slow disk does not delay the controllers. Its error is
		// ignored because pipes cannot sync, and check detects a tail that was in fact lost.
		_ = w.file.Sync()
		select {
		case <-ticker.C:
		case <-w.stopSyncs:
			return
		}
	}
}

// Close flushes and closes the file, and returns the first error since Create. Call it once.
func (w *Writer) Close() error {
	close(w.stopSyncs)
	w.background.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.err
	if err == nil {
		err = errors.Join(w.buffer.Flush(), w.compressor.Close())
	}
	w.err = io.ErrClosedPipe
	if err = errors.Join(err, w.file.Close()); err != nil {
		return fmt.Errorf("write history %s: %w", w.file.Name(), err)
	}
	return nil
}
