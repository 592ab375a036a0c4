package fleetsync

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"io"
	"iter"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A patch turns one text into another, so it carries columns and attributes that this build does not know. It is a DEFLATE
// stream of instructions: a length and that many literal bytes, then the offset and the length of a part of the old text.

// minCopyBytes is the length from which a copy is shorter than its compressed literal.
const minCopyBytes = 8

// splitSegments iterates over the offset and text of each attribute of line 1, and of each further line.
func splitSegments(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for offset, separators := 0, ",\n"; offset < len(text); {
			end := len(text)
			if index := bytes.IndexAny(text[offset:], separators); index >= 0 {
				end = offset + index + 1
			}
			if !yield(offset, text[offset:end]) {
				return
			}
			if offset = end; text[end-1] == '\n' {
				separators = "\n"
			}
		}
	}
}

// computePatch returns the patch from oldText to newText. One from an empty text applies to any.
func computePatch(oldText, newText []byte) []byte {
	offsets := map[string]int{}
	for offset, segment := range splitSegments(oldText) {
		offsets[string(segment)] = offset
	}
	var instructions []byte
	doneBytes := 0
	for start, segment := range splitSegments(newText) {
		from, found := offsets[string(segment)]
		if !found || start < doneBytes {
			continue
		}
		// A match grows in both directions, so a changed cell costs only its own bytes.
		end, fromEnd := start, from
		for ; end < len(newText) && fromEnd < len(oldText) && newText[end] == oldText[fromEnd]; end, fromEnd = end+1, fromEnd+1 {
		}
		for ; start > doneBytes && from > 0 && newText[start-1] == oldText[from-1]; start, from = start-1, from-1 {
		}
		if end-start >= minCopyBytes {
			instructions, doneBytes = appendInstruction(instructions, newText[doneBytes:start], from, end-start), end
		}
	}
	if doneBytes < len(newText) {
		instructions = appendInstruction(instructions, newText[doneBytes:], 0, 0)
	}
	var patch bytes.Buffer
	// The level is valid, and a bytes.Buffer returns no error.
	writer, _ := flate.NewWriter(&patch, flate.DefaultCompression)
	_, _ = writer.Write(instructions)
	_ = writer.Close()
	return patch.Bytes()
}

func appendInstruction(out, literal []byte, offset, length int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(codec.AppendBytes(out, literal), uint64(offset)), uint64(length))
}

// applyPatch takes untrusted input. Its errors are a *Refusal.
func applyPatch(oldText, patch []byte) (newText []byte, err error) {
	errOversized := &Refusal{ReasonOversized, fmt.Errorf("it expands beyond the limit of %d MiB", fleet.MaxFileBytes>>20)}
	instructions, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(patch)), fleet.MaxFileBytes+1))
	if len(instructions) > fleet.MaxFileBytes {
		return nil, errOversized
	}
	reader := codec.NewReader(instructions)
	if err != nil {
		reader.Fail(err)
	}
	for newText = make([]byte, 0, len(oldText)); reader.Len() > 0; {
		literal := reader.ReadBytes(reader.Len())
		offset := reader.ReadUvarint(uint64(len(oldText)))
		copied := oldText[offset:][:reader.ReadUvarint(uint64(len(oldText))-offset)]
		if len(newText)+len(literal)+len(copied) > fleet.MaxFileBytes {
			return nil, errOversized
		}
		newText = append(append(newText, literal...), copied...)
	}
	if reader.Err() != nil {
		return nil, &Refusal{ReasonMalformed, fmt.Errorf("its patch is damaged: %w", reader.Err())}
	}
	return newText, nil
}
