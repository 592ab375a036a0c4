package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// segmentImage is the content of a segment at start.
type segmentImage struct {
	sectorCodec
	content []byte
}

// openLog returns the payloads of the active segment, which are on disk. It writes nothing, and the
// next frame must be a checkpoint.
func openLog(fs vfs.FS, directory string, salt uint32) (*writeAheadLog, [][]byte, error) {
	var images [2]segmentImage
	for index, name := range segmentNames {
		content, err := readDurableContent(fs, fs.PathJoin(directory, name))
		if err != nil {
			return nil, nil, kv.MarkMissingAsCorrupt(err)
		}
		images[index] = segmentImage{newSectorCodec(salt, index), content}
	}
	log, err := openSegments(fs, directory, segmentNames, salt)
	if err != nil {
		return nil, nil, err
	}
	payloads, err := log.recoverFrames(images)
	if err != nil {
		return nil, nil, errors.Join(err, log.close())
	}
	return log, payloads, nil
}

// recoverFrames fails if a confirmed frame is provably missing, and sets isTailDamaged if one may be.
func (l *writeAheadLog) recoverFrames(images [2]segmentImage) ([][]byte, error) {
	var payloads [][]byte
	for index, image := range images {
		if header, payload := image.readFrame(0); payload != nil && header.sequence > l.last.sequence {
			l.active, l.last, payloads = index, header, [][]byte{payload}
		}
	}
	if payloads == nil {
		return nil, fmt.Errorf("%w: neither log segment starts with a valid checkpoint", ErrCorrupt)
	}
	active := images[l.active]
	for {
		offset := l.getEndOffset()
		header, payload := active.readFrame(offset)
		if payload == nil || header.sequence != l.last.sequence+1 {
			break
		}
		l.last, l.lastOffset, payloads = header, offset, append(payloads, payload)
	}
	for index, image := range images {
		if err := l.scanSectors(&l.segments[index], image); err != nil {
			return nil, err
		}
	}
	// A later frame would have been a checkpoint in the other segment, or the next one in this segment.
	hasRoom := l.getEndOffset() < getSegmentLimit(len(payloads[0]))
	if images[1-l.active].mayHideFrame(0, l.last.sequence) || hasRoom && active.mayHideFrame(l.getEndOffset(), l.last.sequence) {
		l.isTailDamaged = true
	}
	return payloads, nil
}

// scanSectors takes what each valid sector proves, whether or not its frame is complete.
func (l *writeAheadLog) scanSectors(target *segment, image segmentImage) error {
	isValidSoFar := true
	for offset := 0; offset < len(image.content); offset += sectorBytes {
		header, isValid := image.getHeader(offset)
		if isValidSoFar = isValidSoFar && isValid; isValidSoFar {
			target.formattedBytes = (offset + sectorBytes) / pageBytes * pageBytes
		}
		if header.confirmedSequence > l.last.sequence {
			return fmt.Errorf("%w: the log is readable up to frame %d, and %s shows at offset %d that frame %d was confirmed",
				ErrCorrupt, l.last.sequence, filepath.Base(target.path), offset, header.confirmedSequence)
		}
		l.sequence = max(l.sequence, header.sequence)
		l.isTailDamaged = l.isTailDamaged || header.followsDamage && header.sequence > l.last.sequence
	}
	return nil
}

func (i segmentImage) getHeader(offset int) (header frameHeader, isValid bool) {
	return i.decodeHeader(i.content[min(offset, len(i.content)):], offset)
}

// readFrame returns a nil payload unless a complete frame, other than a filler, starts at offset.
func (i segmentImage) readFrame(offset int) (header frameHeader, payload []byte) {
	header, _ = i.getHeader(offset)
	for remaining := int(header.payloadBytes); remaining > 0; remaining -= sectorPayloadBytes {
		if next, _ := i.getHeader(offset); next != header {
			return frameHeader{}, nil
		}
		payload = append(payload, i.content[offset+sectorHeaderBytes:][:min(remaining, sectorPayloadBytes)]...)
		offset += sectorBytes
	}
	return header, payload
}

// mayHideFrame reports whether a frame after lastSequence may have been confirmed at offset. A confirmed
// frame replaced every sector of its pages, so one valid sector of another write there rules it out.
func (i segmentImage) mayHideFrame(offset int, lastSequence uint64) bool {
	var first frameHeader
	for current, end := offset, offset+pageBytes; current < end; current += sectorBytes {
		switch header, isValid := i.getHeader(current); {
		case !isValid:
		case header.sequence <= lastSequence || header.payloadBytes == 0:
			return false
		case first.sequence == 0:
			first, end = header, min(offset+getFrameBytes(int(header.payloadBytes)), len(i.content))
		case header != first:
			return false
		}
	}
	return true
}
