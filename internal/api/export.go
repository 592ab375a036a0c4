package api

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
)

const (
	exportBufferBytes = 32 << 10
	// exportWriteTimeout bounds one write, not the whole export.
	exportWriteTimeout = time.Minute
)

type exportInput struct {
	FilterInput
	Format client.ExportFormat `query:"format" enum:"csv,jsonl" default:"jsonl"`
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
		body := &exportWriter{ResponseWriter: writer}
		output := bufio.NewWriterSize(body, exportBufferBytes)
		switch err := s.writeExport(request.Context(), writer.Header(), output, selected, input.Format); {
		case err == nil:
		case !body.hasWritten:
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
	contentType, encode := "application/jsonl", json.NewEncoder(output).Encode
	writeDecision := func(decision *client.Decision) error { return encode(decision) }
	if format == client.FormatCSV {
		// csv.NewWriter adopts a bufio.Writer of this size, so flushing output flushes the rows.
		rows := csv.NewWriter(output)
		contentType = "text/csv; charset=utf-8"
		writeDecision = func(decision *client.Decision) error { return rows.Write(formatRow(decision)) }
		if err := rows.Write(csvHeader); err != nil {
			return err
		}
	}
	header.Set("Content-Type", contentType)
	for view, err := range s.scanDecisions(ctx, selected.hint, selected.from, selected.until) {
		if err == nil && selected.matches(view) {
			err = writeDecision(new(s.convertView(view)))
		}
		if err != nil {
			return err
		}
	}
	return output.Flush()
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
