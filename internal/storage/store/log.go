package store

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// segmentBytes is the initial size of a segment file, and the step in which a large checkpoint extends it.
const segmentBytes = 256 << 10

var segmentNames = [2]string{"0.wal", "1.wal"}

// segment is one of the log's two files.
type segment struct {
	sectorCodec
	path string
	file vfs.File
	// formattedBytes is the length of the prefix in which every sector is valid and synced.
	formattedBytes int
}

// writeAheadLog alternates between two segments. A segment is a checkpoint frame, followed by frames
// with consecutive sequence numbers. Files are overwritten in place, so a sync writes no file system
// metadata. It is not safe for concurrent use.
//
// Two invariants let recovery tell a torn write from damage (see journal/decisions/store-log-damage.md):
//   - A frame has its pages to itself, so no write touches a page that holds needed data.
//   - A frame overwrites only valid sectors, so a torn write leaves only valid sectors.
type writeAheadLog struct {
	segments [2]segment
	// active indexes the segment with the last synced checkpoint.
	active int
	// last describes the last synced frame, which is at lastOffset in the active segment.
	last       frameHeader
	lastOffset int
	// limit is the offset at which frames must end. It is zero if the next one must be a checkpoint.
	limit int
	// sequence is that of the last frame attempted.
	sequence uint64
	// isTailDamaged means that recovery may have missed confirmed frames, and no checkpoint has been synced since.
	isTailDamaged bool
	isOverwritten bool
	page          [pageBytes]byte
}

// getSegmentLimit leaves at least half of a segment for the frames after its checkpoint.
func getSegmentLimit(checkpointBytes int) int {
	return divideRoundingUp(2*getFrameBytes(checkpointBytes), segmentBytes) * segmentBytes
}

// openSegments creates the files that are missing.
func openSegments(fs vfs.FS, directory string, names [2]string, salt uint32) (*writeAheadLog, error) {
	log := &writeAheadLog{}
	for index, name := range names {
		path := fs.PathJoin(directory, name)
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, errors.Join(err, log.close())
		}
		log.segments[index] = segment{sectorCodec: newSectorCodec(salt, index), path: path, file: file}
	}
	return log, nil
}

// recreateSegments replaces both segments by empty files.
func recreateSegments(fs vfs.FS, directory string) error {
	for _, name := range segmentNames {
		if err := kv.WriteNewFile(fs, fs.PathJoin(directory, name), nil); err != nil {
			return err
		}
	}
	return nil
}

// initialiseLog fills empty or missing segments, with checkpoint as the only frame. Its sequence
// number is above lastSequence.
func initialiseLog(fs vfs.FS, directory string, salt uint32, lastSequence uint64, checkpoint []byte) error {
	log, err := openSegments(fs, directory, segmentNames, salt)
	if err != nil {
		return err
	}
	log.sequence = lastSequence
	if err = log.formatSegment(&log.segments[log.active], segmentBytes); err == nil {
		err = log.writeCheckpoint(checkpoint)
	}
	if err = errors.Join(err, log.close()); err != nil {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, directory)
}

func (l *writeAheadLog) getEndOffset() int {
	return l.lastOffset + getFrameBytes(int(l.last.payloadBytes))
}

// hasRoom reports whether appendFrame may be called with a payload of that size.
func (l *writeAheadLog) hasRoom(payloadBytes int) bool {
	return l.getEndOffset()+getFrameBytes(payloadBytes) <= l.limit
}

// requireCheckpoint makes hasRoom false until the next checkpoint.
func (l *writeAheadLog) requireCheckpoint() { l.limit = 0 }

// appendFrame writes and syncs payload. A failed sync is never retried: the next frame is a
// checkpoint in the other segment.
func (l *writeAheadLog) appendFrame(payload []byte) error {
	err := l.commitFrame(l.active, l.getEndOffset(), payload)
	if err != nil {
		l.requireCheckpoint()
	}
	return err
}

// writeCheckpoint starts the other segment with payload, which must hold the whole state.
func (l *writeAheadLog) writeCheckpoint(payload []byte) error {
	l.requireCheckpoint()
	previous, target, limit := l.active, 1-l.active, getSegmentLimit(len(payload))
	if err := l.formatSegment(&l.segments[target], limit); err != nil {
		return err
	}
	if err := l.commitFrame(target, 0, payload); err != nil {
		return err
	}
	l.limit, l.isTailDamaged = limit, false
	// A filler over the old checkpoint exposes a rollback of the new segment alone. It only adds
	// detection, so it needs neither a sync nor success.
	_ = l.writePages(&l.segments[previous], 0, pageBytes, frameHeader{sequence: l.sequence, confirmedSequence: l.sequence}, nil)
	return nil
}

// formatSegment makes every sector below limit valid. It has work only if the file must grow, or
// if recovery found damage in it.
func (l *writeAheadLog) formatSegment(target *segment, limit int) error {
	if target.formattedBytes >= limit {
		return nil
	}
	_, err := l.writeAndSyncPages(target, target.formattedBytes, limit, nil)
	if err == nil {
		target.formattedBytes = limit
	}
	return err
}

func (l *writeAheadLog) commitFrame(index, offset int, payload []byte) error {
	header, err := l.writeAndSyncPages(&l.segments[index], offset, offset+getFrameBytes(len(payload)), payload)
	if err == nil {
		err = l.verifyLastFrame()
	}
	if err == nil {
		l.active, l.last, l.lastOffset = index, header, offset
	}
	return err
}

func (l *writeAheadLog) writeAndSyncPages(target *segment, start, end int, payload []byte) (frameHeader, error) {
	l.sequence++
	header := frameHeader{
		sequence: l.sequence, confirmedSequence: l.last.sequence, payloadBytes: uint32(len(payload)), followsDamage: l.isTailDamaged,
	}
	err := l.writePages(target, start, end, header, payload)
	if err == nil {
		err = target.file.SyncData()
	}
	if err != nil {
		return frameHeader{}, fmt.Errorf("write the log: %w", err)
	}
	return header, nil
}

// writePages makes one call per page. A larger write would create a large page cache folio, which a
// later write of one page dirties as a whole.
func (l *writeAheadLog) writePages(target *segment, start, end int, header frameHeader, payload []byte) error {
	for offset := start; offset < end; offset += pageBytes {
		payload = target.encodePage(&l.page, offset, header, payload)
		if _, err := target.file.WriteAt(l.page[:], int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

// verifyLastFrame fails for good once another program has overwritten or truncated the active segment.
func (l *writeAheadLog) verifyLastFrame() error {
	active := &l.segments[l.active]
	if !l.isOverwritten && l.last.sequence != 0 {
		length, err := active.file.ReadAt(l.page[:sectorBytes], int64(l.lastOffset))
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read the log: %w", err)
		}
		header, _ := active.decodeHeader(l.page[:length], l.lastOffset)
		l.isOverwritten = header != l.last
	}
	if l.isOverwritten {
		return kv.NewDirectoryLostError(fmt.Errorf("%s no longer holds frame %d", active.path, l.last.sequence))
	}
	return nil
}

func (l *writeAheadLog) close() error {
	var err error
	for _, segment := range l.segments {
		if segment.file != nil {
			err = errors.Join(err, segment.file.Close())
		}
	}
	return err
}
