package runner

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// takeSnapshot copies the data directory to name, as a crash at this moment would leave it.
func (s *Station) takeSnapshot(ctx context.Context, name string) error {
	s.changePauseCount(1)
	defer s.changePauseCount(-1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil {
		s.process.waitUntilStopped(ctx)
	}
	return s.copyDisk(name)
}

// copyDisk replaces name by a copy of the data directory, if there is one.
func (s *Station) copyDisk(name string) error {
	if err := os.RemoveAll(s.getPath(name)); err != nil || !s.hasDisk() {
		return err
	}
	return os.CopyFS(s.getPath(name), os.DirFS(s.getPath(dataName)))
}

func (s *Station) hasDisk() bool {
	_, err := os.Stat(s.getPath(dataName))
	return !errors.Is(err, fs.ErrNotExist)
}

// replaceDisk gives a killed station the named snapshot, or an empty disk if there is no such snapshot.
func (s *Station) replaceDisk(snapshotName string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := os.RemoveAll(s.getPath(dataName)); err != nil {
		return err
	}
	if err := os.Rename(s.getPath(snapshotName), s.getPath(dataName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// scanDisk visits the records of a killed station. It opens a copy, so that the station itself meets what
// the crash has left.
func (s *Station) scanDisk(visit func(*decision.Record)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.copyDisk(scanName); err != nil {
		return err
	}
	defer os.RemoveAll(s.getPath(scanName))
	opened, _, err := store.Open(store.Options{Directory: s.getPath(scanName), Station: s.testbed.config.World.Stations[s.Index].ID})
	if err != nil {
		return err
	}
	err = opened.ScanRecords(decision.ID{}, func(record decision.Record) bool {
		visit(&record)
		return true
	})
	return errors.Join(err, opened.Close())
}
