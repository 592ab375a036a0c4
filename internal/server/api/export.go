package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const (
	exportBufferBytes = 32 << 10
	// exportBlockSize decisions are up to 300 kB of text.
	exportBlockSize = 64
	// maxQueuedExportBlocks covers the time for which one scanned batch is read.
	maxQueuedExportBlocks = 2 * scanBatchSize / exportBlockSize
	// exportWriteTimeout bounds one write, not the whole export.
	exportWriteTimeout = time.Minute
)

type exportInput struct {
	FilterInput
	Format  client.ExportFormat `query:"format" enum:"csv,jsonl" default:"jsonl"`
	EndLine string              `header:"Gonogo-Export-End" maxLength:"128" doc:"A whole export ends with this text on a line of its own."`
}

func (s *server) exportDecisions(_ context.Context, input *exportInput) (*huma.StreamResponse, error) {
	selected, err := s.parseFilter(input.FilterInput)
	if err != nil {
		return nil, err
	}
	return newStreamResponse(func(writer http.ResponseWriter, request *http.Request) {
		if !s.exports.TryAcquire(1) {
			s.describeError(decision.NewRetryError(decision.CodeBusy, "the limit of %d concurrent exports is reached", maxExports)).write(writer)
			return
		}
		defer s.exports.Release(1)
		if input.EndLine != "" {
			writer.Header().Set(client.ExportEndHeader, input.EndLine)
		}
		body := &exportWriter{ResponseWriter: writer}
		output := bufio.NewWriterSize(body, exportBufferBytes)
		switch err := s.writeExport(request.Context(), writer.Header(), output, selected, input.Format); {
		case err == nil && input.EndLine != "":
			fmt.Fprintln(body, input.EndLine)
		case err == nil:
		case !body.hasWritten && !errors.As(err, new(centreGapError)):
			s.describeError(err).write(writer)
		default:
			s.Logger.Warn("export aborted", "error", err)
			fmt.Fprintf(output, "%s%.512q\n", client.ExportFailurePrefix, err.Error())
			_, _ = output.Flush(), http.NewResponseController(writer).Flush() // A failure means that the client has gone.
			// Omitting the final chunk is the only way to tell any HTTP client that the body is incomplete.
			panic(http.ErrAbortHandler)
		}
	}), nil
}

func (s *server) writeExport(ctx context.Context, header http.Header, output *bufio.Writer, selected filter, format client.ExportFormat) error {
	header.Set("Content-Type", "application/jsonl")
	if format == client.FormatCSV {
		header.Set("Content-Type", "text/csv; charset=utf-8")
		// csv.NewWriter adopts a bufio.Writer of this size, so flushing output flushes the row.
		if err := csv.NewWriter(output).Write(csvHeader); err != nil {
			return err
		}
	}
	gapErr := s.waitForHistoryGap(ctx, &selected)
	// Formatting takes longer than reading, so blocks are formatted in parallel while the next ones are read.
	blocks := make(chan chan exportBlock, maxQueuedExportBlocks)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer close(blocks)
		s.scanBlocks(ctx, selected, func(views []*decision.View, scanErr error) {
			block := make(chan exportBlock, 1)
			blocks <- block
			go func() {
				text, err := s.formatDecisions(views, format)
				block <- exportBlock{text, cmp.Or(err, scanErr)}
			}()
		})
	}()
	defer func() {
		cancel()
		for range blocks {
		}
	}()
	hasRows := false
	for pending := range blocks {
		block := <-pending
		hasRows = hasRows || len(block.text) > 0
		_, err := output.Write(block.text)
		if err == nil && block.err != nil && hasRows {
			err = output.Flush() // An error status would discard the buffered rows.
		}
		if err != nil || block.err != nil {
			return cmp.Or(err, block.err)
		}
	}
	err := cmp.Or(output.Flush(), s.checkHistory(&selected, gapErr))
	if err != nil && s.centre != nil {
		return centreGapError{err}
	}
	return err
}

// centreGapError follows every stored row of a centre. It is no refusal even if there were none, as after a disk loss.
type centreGapError struct{ error }

// exportBlock is the text of consecutive decisions, and the error that follows them.
type exportBlock struct {
	text []byte
	err  error
}

// scanBlocks visits the decisions that match selected, in order. Only the last visit can have an error.
func (s *server) scanBlocks(ctx context.Context, selected filter, visit func([]*decision.View, error)) {
	var views []*decision.View
	for view, err := range s.scanDecisions(ctx, selected.hint, selected.from, selected.until) {
		if err != nil {
			visit(views, err)
			return
		}
		if selected.matches(view) {
			// A copy lets the rest of the scanned batch be freed.
			views = append(views, new(*view))
		}
		if len(views) == exportBlockSize {
			visit(views, nil)
			views = nil
		}
	}
	visit(views, nil)
}

func (s *server) formatDecisions(views []*decision.View, format client.ExportFormat) ([]byte, error) {
	var text bytes.Buffer
	lines, rows := json.NewEncoder(&text), csv.NewWriter(&text)
	var err error
	for index := 0; index < len(views) && err == nil; index++ {
		if converted := s.views.convertView(views[index]); format == client.FormatCSV {
			err = rows.Write(formatRow(&converted))
		} else {
			err = lines.Encode(&converted)
		}
	}
	rows.Flush()
	return text.Bytes(), err
}

// exportWriter gives each write its own deadline.
type exportWriter struct {
	http.ResponseWriter
	hasWritten bool
}

func (w *exportWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(exportWriteTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}
