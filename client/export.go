package client

import (
	"bytes"
	"fmt"
	"io"
)

// ExportFailurePrefix starts the last line of an export that the station could not finish. The cause follows it.
const ExportFailurePrefix = "export failed: "

// exportTailBytes exceeds the length of that line.
const exportTailBytes = 4096

// tailBuffer keeps the last exportTailBytes that were written to it.
type tailBuffer []byte

func (t *tailBuffer) Write(data []byte) (int, error) {
	*t = append(*t, data...)
	*t = append((*t)[:0], (*t)[max(len(*t)-exportTailBytes, 0):]...)
	return len(data), nil
}

// copyExport copies body to output. If body is cut short, the error has the cause that the station gave.
func copyExport(output io.Writer, body io.Reader) error {
	var tail tailBuffer
	_, err := io.Copy(io.MultiWriter(output, &tail), body)
	lines := bytes.TrimSuffix(tail, []byte("\n"))
	lastLine := lines[bytes.LastIndexByte(lines, '\n')+1:]
	if cause, found := bytes.CutPrefix(lastLine, []byte(ExportFailurePrefix)); found && err != nil {
		return fmt.Errorf("export is incomplete: %s: %w", cause, err)
	} else if err != nil {
		return fmt.Errorf("export is incomplete: %w", err)
	}
	return nil
}
