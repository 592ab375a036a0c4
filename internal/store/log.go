package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A frame is a checksum (4 bytes), the payload length (4), a sequence number (8) and the payload.
// The checksum is CRC-32C of the rest, seeded with the directory's secret salt so that an action's
// text cannot pass for a frame.
const (
	frameHeaderBytes = 16
	// segmentBytes is the initial size of a segment file. A large checkpoint extends the file.
	segmentBytes = 256 << 10
)

var (
	segmentNames  = [2]string{"0.log", "1.log"}
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// writeAheadLog alternates between two segment files. A segment is a checkpoint frame, followed by
// frames with consecutive sequence numbers. Files are overwritten in place, so a sync writes no
// file system metadata. It is not safe for concurrent use.
//
// Each frame is synced before the next one is written. A valid frame after an invalid one
// therefore proves corruption, and anything else is a torn tail. See journal/store.md.
type writeAheadLog struct {
	files [2]vfs.File
	salt  uint32
	// active indexes the file with the last synced checkpoint.
	active int
	// offset is where the next frame goes. At limit, or after an error, a checkpoint is due.
	offset, limit int64
	// sequence is that of the last frame attempted.
	sequence uint64
}

// createLog writes both segments, with checkpoint as the only frame.
func createLog(fs vfs.FS, directory string, salt uint32, checkpoint []byte) error {
	for index, name := range segmentNames {
		content := make([]byte, segmentBytes)
		if index == 0 {
			copy(content[frameHeaderBytes:], checkpoint)
			fillFrameHeader(content[:frameHeaderBytes+len(checkpoint)], salt, 1)
		}
		if err := writeAndSync(fs, fs.PathJoin(directory, name), content); err != nil {
			return err
		}
	}
	return syncDirectory(fs, directory)
}

// openLog returns the payloads of the active segment, which are on disk. The next frame is a checkpoint.
func openLog(fs vfs.FS, directory string, salt uint32) (*writeAheadLog, [][]byte, error) {
	var paths [2]string
	var contents [2][]byte
	for index, name := range segmentNames {
		var err error
		paths[index] = fs.PathJoin(directory, name)
		if contents[index], err = readFile(fs, paths[index]); err != nil {
			return nil, nil, markMissingAsCorrupt(err)
		}
	}
	log := &writeAheadLog{salt: salt}
	payloads, err := log.recoverFrames(contents)
	if err != nil {
		return nil, nil, err
	}
	for index, path := range paths {
		// After a crash or a failed sync, the page cache may hold frames that the disk does not.
		// Only a new write makes the kernel try again. It also restores a truncated file's size.
		padding := make([]byte, max(0, segmentBytes-len(contents[index])))
		if err = writeAndSync(fs, path, append(contents[index], padding...)); err == nil {
			log.files[index], err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			return nil, nil, errors.Join(err, log.close())
		}
	}
	return log, payloads, nil
}

// recoverFrames sets active and sequence.
func (l *writeAheadLog) recoverFrames(contents [2][]byte) ([][]byte, error) {
	for index, content := range contents {
		if sequence, _, isValid := parseFrame(content, l.salt); isValid && sequence > l.sequence {
			l.active, l.sequence = index, sequence
		}
	}
	if l.sequence == 0 {
		return nil, fmt.Errorf("%w: neither log segment starts with a valid checkpoint", ErrCorrupt)
	}
	var payloads [][]byte
	rest := contents[l.active]
	for expected := l.sequence; ; expected++ {
		sequence, payload, isValid := parseFrame(rest, l.salt)
		if !isValid || sequence != expected {
			break
		}
		payloads, rest, l.sequence = append(payloads, payload), rest[frameHeaderBytes+len(payload):], sequence
	}
	if len(contents[l.active]) < segmentBytes && isCutOff(rest, l.sequence+1) {
		return nil, fmt.Errorf("%w: %s is truncated after frame %d", ErrCorrupt, segmentNames[l.active], l.sequence)
	}
	for index, content := range contents {
		if later, found := l.findLaterFrame(content); found {
			return nil, fmt.Errorf("%w: log frame %d is damaged, and frame %d in %s shows that it was confirmed",
				ErrCorrupt, l.sequence+1, later, segmentNames[index])
		}
	}
	return payloads, nil
}

// isCutOff reports whether the file ends before the frame with the expected sequence number could.
// A crash cannot cause that below segmentBytes, because files never shrink.
func isCutOff(rest []byte, expected uint64) bool {
	return len(rest) < frameHeaderBytes || binary.LittleEndian.Uint64(rest[8:]) == expected
}

// findLaterFrame tries every offset, since the lengths before it cannot be trusted.
func (l *writeAheadLog) findLaterFrame(content []byte) (sequence uint64, found bool) {
	const maxSequenceGap = 1 << 32 // Skips the checksum at nearly all offsets.
	for ; len(content) >= frameHeaderBytes; content = content[1:] {
		if binary.LittleEndian.Uint64(content[8:])-(l.sequence+1) < maxSequenceGap {
			if sequence, _, isValid := parseFrame(content, l.salt); isValid {
				return sequence, true
			}
		}
	}
	return 0, false
}

func parseFrame(input []byte, salt uint32) (sequence uint64, payload []byte, isValid bool) {
	if len(input) < frameHeaderBytes {
		return 0, nil, false
	}
	length := binary.LittleEndian.Uint32(input[4:])
	if uint64(length) > uint64(len(input)-frameHeaderBytes) {
		return 0, nil, false
	}
	frame := input[:frameHeaderBytes+length]
	isValid = binary.LittleEndian.Uint32(frame) == crc32.Update(salt, checksumTable, frame[4:])
	return binary.LittleEndian.Uint64(frame[8:]), frame[frameHeaderBytes:], isValid
}

func fillFrameHeader(frame []byte, salt uint32, sequence uint64) {
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint64(frame[8:], sequence)
	binary.LittleEndian.PutUint32(frame, crc32.Update(salt, checksumTable, frame[4:]))
}

// isCheckpointDue reports whether the next frame must hold the whole state.
func (l *writeAheadLog) isCheckpointDue() bool { return l.offset >= l.limit }

// writeFrame writes and syncs frame, whose first frameHeaderBytes are reserved. A failed sync is
// never retried: the next frame is a checkpoint in the other file.
func (l *writeAheadLog) writeFrame(frame []byte) error {
	l.sequence++
	fillFrameHeader(frame, l.salt, l.sequence)
	target, offset := l.active, l.offset
	if l.isCheckpointDue() {
		target, offset = 1-l.active, 0
	}
	_, err := l.files[target].WriteAt(frame, offset)
	if err == nil {
		err = l.files[target].SyncData()
	}
	if err != nil {
		l.limit = 0
		return fmt.Errorf("write log segment %s: %w", segmentNames[target], err)
	}
	l.offset = offset + int64(len(frame))
	if target != l.active {
		// Erasing the old checkpoint keeps the loss of the new segment from passing as a clean log.
		// It only adds detection, so it needs neither a sync nor success.
		_, _ = l.files[l.active].WriteAt(make([]byte, frameHeaderBytes), 0)
		l.active, l.limit = target, max(segmentBytes, 2*l.offset)
	}
	return nil
}

func (l *writeAheadLog) close() error {
	var err error
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
