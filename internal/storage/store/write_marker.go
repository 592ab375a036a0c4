package store

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// A tool can put an earlier log over the existing files, and leave their inodes, times and canaries as a write would.
// The write marker shows that.
//
// It is a counter of the log's frames that no copy can set: the assignment of a fixed set of inodes to a fixed set of names.
// Each write of the log exchanges two of them before it is confirmed. Each start creates new inodes.
// They are empty directories, because cp fails on a regular file that is exchanged while it copies it.
// Their birth times identify them, because overlayfs can give a directory another inode number at any time. Without birth times the numbers do.
//
// The exchanges are not synced, so after a power loss the counter may lag. Only one that is ahead of the log shows a restore.
const (
	markerName      = "LAST_WRITE"
	draftMarkerName = "LAST_WRITE.draft"
	// scopeName is a file that a copy keeps if it drops empty directories. It is empty, or has canaryNote or the note of format 4.
	scopeName = "SCOPE"
	// canaryNote says that both canaries were on disk before the marker.
	canaryNote = "the log has canaries\n"
	// firstCanaryFormat is the first disk format that has a marker or canaries wherever the file system permits.
	firstCanaryFormat = 5
	markerSlotCount   = 12
	// markerModulus is the factorial of markerSlotCount.
	markerModulus = 479_001_600
	// maxMarkerLag frames can follow the last state of the marker that reached the disk.
	maxMarkerLag = 100_000
	// maxMarkerSteps bounds the exchanges of one write. Failed writes use up sequence numbers.
	maxMarkerSteps = 100
	// maxSlotAttempts, a millisecond apart, suffice with a tick of 10 ms.
	maxSlotAttempts = 20 * markerSlotCount
)

// markerEvidence is what the marker shows about the log.
type markerEvidence uint8

const (
	markerShowsNothing markerEvidence = iota
	markerShowsCurrentLog
	markerShowsRestore
)

// writeMarker is the state of the marker in the directory path.
type writeMarker struct {
	path string
	// inodeDigest covers the set of inodes, in any assignment. It offsets the counter, so a copy shows an arbitrary value.
	inodeDigest uint64
	// ranks has, for each slot, the rank of its inode by birth time.
	ranks permutation
	// index is encodePermutation of ranks.
	index uint32
	// hasEqualBirthTimes leaves ranks undefined. Only a copy has that.
	hasEqualBirthTimes bool
}

func (m *writeMarker) getSlotPath(slot int) string { return m.path + "/" + strconv.Itoa(slot) }

// readBirthTime returns the inode number, as nanoseconds, on a file system without birth times.
func readBirthTime(path string) (time.Time, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status); err != nil {
		return time.Time{}, err
	} else if status.Mask&unix.STATX_BTIME == 0 {
		return time.Unix(0, int64(status.Ino)), nil
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), nil
}

// createSlots gives each slot another birth time. That can take one tick of the kernel's clock for each.
func (m *writeMarker) createSlots(fs vfs.FS) error {
	var birthTimes []time.Time
	for attemptCount := 0; len(birthTimes) < markerSlotCount; attemptCount++ {
		if attemptCount == maxSlotAttempts {
			return errors.ErrUnsupported
		}
		path := m.getSlotPath(len(birthTimes))
		if err := fs.MkdirAll(path, 0o700); err != nil {
			return err
		}
		birthTime, err := readBirthTime(path)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(birthTimes, birthTime.Equal) {
			birthTimes = append(birthTimes, birthTime)
			continue
		}
		if err := fs.Remove(path); err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func loadMarker(path string) (marker *writeMarker, err error) {
	marker = &writeMarker{path: path}
	slots, birthTimes := make([]int, markerSlotCount), make([]time.Time, markerSlotCount)
	for slot := range slots {
		if birthTimes[slot], err = readBirthTime(marker.getSlotPath(slot)); err != nil {
			return nil, err
		}
		slots[slot] = slot
	}
	slices.SortFunc(slots, func(a, b int) int { return birthTimes[a].Compare(birthTimes[b]) })
	digest := sha256.New()
	for rank, slot := range slots {
		marker.ranks[slot] = uint8(rank)
		marker.hasEqualBirthTimes = marker.hasEqualBirthTimes || rank > 0 && birthTimes[slot].Equal(birthTimes[slots[rank-1]])
		fmt.Fprintln(digest, birthTimes[slot].UnixNano())
	}
	marker.inodeDigest, marker.index = binary.LittleEndian.Uint64(digest.Sum(nil)), encodePermutation(marker.ranks)
	return marker, nil
}

func (m *writeMarker) getIndex(sequence uint64) uint32 {
	return uint32((m.inodeDigest%markerModulus + sequence) % markerModulus)
}

// getLag returns by how many frames the counter is behind sequence. It wraps around if the counter is ahead.
func (m *writeMarker) getLag(sequence uint64) uint64 {
	return uint64((markerModulus + m.getIndex(sequence) - m.index) % markerModulus)
}

// setCounter takes one exchange if the counter is at sequence-1. Otherwise it passes through arbitrary values.
func (m *writeMarker) setCounter(sequence uint64) error {
	for slot, rank := range decodePermutation(m.getIndex(sequence)) {
		if m.ranks[slot] != rank {
			other := slices.Index(m.ranks[:], rank)
			if err := unix.Renameat2(unix.AT_FDCWD, m.getSlotPath(slot), unix.AT_FDCWD, m.getSlotPath(other), unix.RENAME_EXCHANGE); err != nil {
				m.index = encodePermutation(m.ranks)
				return err
			}
			m.ranks[slot], m.ranks[other] = rank, m.ranks[slot]
		}
	}
	m.index = m.getIndex(sequence)
	return nil
}

// advanceCounter reports whether the counter has reached sequence. A crash leaves it at an earlier frame.
func (m *writeMarker) advanceCounter(sequence uint64) bool {
	for lag := m.getLag(sequence); lag > 0; lag-- {
		if lag > maxMarkerSteps || m.setCounter(sequence-lag+1) != nil {
			return false
		}
	}
	return true
}

// removeMarker starts with the scope file, since one without slots shows a restore. It moves a marker of another user aside.
func removeMarker(fs vfs.FS, path string) error {
	_ = fs.Remove(fs.PathJoin(path, scopeName)) // RemoveAll has the same error.
	err := fs.RemoveAll(path)
	if errors.Is(err, os.ErrPermission) {
		return fs.Rename(path, path+".unused-"+rand.Text())
	}
	return err
}

// markerKeeper keeps the marker on disk at the log's last frame, or absent. It requires Store.writeMutex.
type markerKeeper struct {
	options *Options
	// current is nil unless this process has created the marker on disk.
	current       *writeMarker
	isUnsupported bool
}

// hasInodes is false on an in-memory file system.
func (l *writeAheadLog) hasInodes() bool { return l.segments[0].file.Fd() != vfs.InvalidFd }

// replace durably creates a marker at the log's last frame, and any missing canary. The log must hold every confirmed
// write, or say that the disk is lost. After an error the previous marker may stay.
func (k *markerKeeper) replace(log *writeAheadLog) error {
	if k.current = nil; !log.hasInodes() {
		return nil
	}
	var scope []byte
	if hasFirst, hasSecond := log.segments[0].reserveCanary(), log.segments[1].reserveCanary(); hasFirst && hasSecond {
		scope = []byte(canaryNote)
	}
	fs, path := k.options.FS, k.options.getPath(markerName)
	marker := &writeMarker{path: k.options.getPath(draftMarkerName)}
	draftPath := marker.path
	if err := runSteps(
		func() error { return removeMarker(fs, draftPath) },
		func() error { return marker.createSlots(fs) },
		func() (err error) {
			marker, err = loadMarker(draftPath)
			return err
		},
		func() error { return marker.setCounter(log.last.sequence) },
		func() error { return kv.WriteNewFile(fs, fs.PathJoin(draftPath, scopeName), scope) },
		func() error { return durable.SyncDirectory(fs.OpenDir, draftPath) },
		func() error { return removeMarker(fs, path) },
		func() error { return fs.Rename(draftPath, path) },
		func() error { return durable.SyncDirectory(fs.OpenDir, k.options.Directory) },
	); err != nil {
		_ = fs.RemoveAll(draftPath) // The next attempt removes it too.
		return err
	}
	marker.path, k.current = path, marker
	return nil
}

// reuse takes over the existing inodes, which needs no free space. It must follow a write: the sync then keeps a
// copy of the scope of the last stop from matching the counter again.
func (k *markerKeeper) reuse(log *writeAheadLog) error {
	marker, err := loadMarker(k.options.getPath(markerName))
	if err != nil || marker.hasEqualBirthTimes {
		return cmp.Or(err, errors.ErrUnsupported)
	}
	if err := marker.setCounter(log.last.sequence); err != nil {
		return err
	}
	if err := durable.SyncDirectory(k.options.FS.OpenDir, marker.path); err != nil {
		return err
	}
	k.current = marker
	return nil
}

// update fails only if the marker of an earlier frame may stay.
func (k *markerKeeper) update(log *writeAheadLog, isCheckpoint bool, guard kv.Guard) error {
	// Without a marker, an earlier write has removed it: the first one, and each after an error, is a checkpoint.
	if k.current == nil && (!isCheckpoint || k.isUnsupported) || k.current != nil && k.current.advanceCounter(log.last.sequence) {
		return nil
	}
	// The counter also fails in a directory that has just been moved away, and replace would create that again.
	if err := guard.VerifyPaths(); err != nil {
		return err
	}
	cause := k.replace(log)
	if cause == nil || k.reuse(log) == nil {
		return nil
	}
	err := removeMarker(k.options.FS, k.options.getPath(markerName))
	if err == nil {
		err = durable.SyncDirectory(k.options.FS.OpenDir, k.options.Directory)
	}
	k.isUnsupported = err == nil && (errors.Is(cause, errors.ErrUnsupported) || errors.Is(cause, unix.EINVAL))
	return err
}

// readEvidence takes a log with neither a marker nor canaries for a restored one if isRequired.
func (k *markerKeeper) readEvidence(log *writeAheadLog, isRequired bool) markerEvidence {
	if !log.hasInodes() {
		return markerShowsNothing
	}
	marker, err := loadMarker(k.options.getPath(markerName))
	scope, scopeErr := kv.ReadFile(k.options.FS, k.options.getPath(markerName, scopeName))
	hasCanaries := log.segments[0].hasCanary() && log.segments[1].hasCanary()
	if errors.Is(err, os.ErrNotExist) && scopeErr == nil {
		return markerShowsRestore // A copy has dropped the empty directories.
	} else if err != nil && isRequired && !hasCanaries {
		return markerShowsRestore
	} else if err != nil {
		return markerShowsNothing
	}
	switch sequence := log.last.sequence; {
	case marker.getLag(sequence) > maxMarkerLag:
		return markerShowsRestore
	case hasCanaries:
		return markerShowsCurrentLog
	case string(scope) == canaryNote:
		return markerShowsRestore
	// Format 4 has no canaries, and leaves this note at a stop.
	case string(scope) == fmt.Sprintf("marker %016x was closed at frame %d\n", marker.inodeDigest, sequence):
		return markerShowsCurrentLog
	default:
		return markerShowsNothing
	}
}
