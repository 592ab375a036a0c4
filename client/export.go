package client

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
)

// ExportFailurePrefix starts the last line of an export that the station could not finish. The cause follows it.
const ExportFailurePrefix = "export failed: "

// ExportEndHeader asks the station to end a whole export with a line that holds its value. The response repeats it.
// A proxy can turn a broken connection into a regular end of the body, so HTTP alone does not prove completeness.
const ExportEndHeader = "Gonogo-Export-End"

// exportTailBytes exceeds the length of either line.
const exportTailBytes = 4096

// tailBuffer passes all but the last exportTailBytes that were written to it on to output.
type tailBuffer struct {
	output io.Writer
	tail   bytes.Buffer
}

func (t *tailBuffer) Write(data []byte) (int, error) {
	t.tail.Write(data)
	_, err := t.output.Write(t.tail.Next(max(t.tail.Len()-exportTailBytes, 0)))
	return len(data), err
}

// copyExport copies body, without endLine, to output. If body is cut short, the error has the cause that the station gave.
func copyExport(output io.Writer, body io.Reader, endLine string) error {
	buffer := tailBuffer{output: output}
	_, err := io.Copy(&buffer, body)
	tail, hasEndLine := bytes.CutSuffix(buffer.tail.Bytes(), []byte(endLine))
	_, writeErr := output.Write(tail)
	err = cmp.Or(err, writeErr)
	lines := bytes.TrimSuffix(tail, []byte("\n"))
	lastLine := lines[bytes.LastIndexByte(lines, '\n')+1:]
	if cause, found := bytes.CutPrefix(lastLine, []byte(ExportFailurePrefix)); found {
		return fmt.Errorf("export is incomplete: %s: %w", cause, cmp.Or(err, io.ErrUnexpectedEOF))
	} else if err != nil || !hasEndLine {
		return fmt.Errorf("export is incomplete: %w", cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return nil
}
