package kv

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func isManifest(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }

// manifestFile replaces the whole file at each sync. Pebble would append, which rewrites the page
// that lists the tables saved before.
type manifestFile struct {
	// File is in memory, and serves the methods that pebble does not use on a manifest.
	vfs.File
	fs      vfs.FS
	path    string
	content []byte
}

func (f *manifestFile) Write(content []byte) (int, error) {
	f.content = append(f.content, content...)
	return len(content), nil
}

func (f *manifestFile) Sync() error { return ReplaceFile(f.fs, f.path, f.content) }

func (f *manifestFile) SyncData() error { return f.Sync() }

// resyncManifests puts on disk what pebble is about to read. Pebble deletes the tables that its
// manifest no longer lists, even if that edit reached only the page cache.
func resyncManifests(fs vfs.FS, directory string, names []string) error {
	for _, name := range names {
		if !isManifest(name) {
			continue
		}
		path := fs.PathJoin(directory, name)
		content, err := ReadFile(fs, path)
		if err != nil {
			return err
		}
		if err := ReplaceFile(fs, path, content); err != nil {
			return err
		}
	}
	return nil
}
