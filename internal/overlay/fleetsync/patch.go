package fleetsync

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"

	"github.com/pelham-grid/gonogo/internal/base/codec"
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
	return compressInstructions(instructions)
}

func compressInstructions(instructions []byte) []byte {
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

// applyPatch takes untrusted input, and does work in proportion to its result, which is at most maxBytes long. Its errors are a *Refusal.
func applyPatch(oldText, patch []byte, maxBytes int) (newText []byte, err error) {
	instructions := bufio.NewReader(flate.NewReader(bytes.NewReader(patch)))
	readNumber := func(limit int) int {
		number, readErr := binary.ReadUvarint(instructions)
		if err = cmp.Or(err, readErr); err == nil && number > uint64(limit) {
			err = codec.ErrOutOfRange
		}
		if err != nil {
			return 0
		}
		return int(number)
	}
	var text bytes.Buffer
	for _, err = instructions.Peek(1); !errors.Is(err, io.EOF); _, err = instructions.Peek(1) {
		previousBytes := text.Len()
		literalBytes := readNumber(math.MaxInt32)
		_, copyErr := io.CopyN(&text, instructions, int64(min(literalBytes, maxBytes+1-text.Len())))
		if err = cmp.Or(err, copyErr); text.Len() <= maxBytes {
			offset := readNumber(len(oldText))
			text.Write(oldText[offset:][:readNumber(len(oldText)-offset)])
		}
		switch {
		case text.Len() > maxBytes:
			return nil, &Refusal{ReasonOversized, fmt.Errorf("it expands beyond the limit of %d bytes", maxBytes)}
		case err != nil || text.Len() == previousBytes:
			return nil, &Refusal{ReasonMalformed, fmt.Errorf("its patch is damaged: %w", cmp.Or(err, errors.New("an instruction is empty")))}
		}
	}
	return text.Bytes(), nil
}
