package api

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
)

const (
	exportBufferBytes = 32 << 10
	// exportWriteTimeout bounds one write, not the whole export.
	exportWriteTimeout = time.Minute
	csvTimeLayout      = "2006-01-02T15:04:05.000Z07:00"
)

var csvHeader = []string{
	"id", "created_at", "initiator", "members", "action", "test", "vote", "outcome", "reason", "held_up_by", "group",
	"execution", "missed_by", "rounds", "split_bound", "predicted_go", "vote_by", "execute_at", "execute_not_after",
}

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
		if !s.exports.tryAcquire() {
			s.describeError(newBusyError("the limit of %d concurrent exports is reached", maxExports)).write(writer)
			return
		}
		defer s.exports.release()
		if err := s.writeExport(request.Context(), writer, selected, input.Format); err != nil {
			s.Logger.Warn("export aborted", "error", err)
			// Omitting the final chunk is the only way to tell the client that the body is incomplete.
			panic(http.ErrAbortHandler)
		}
	}), nil
}

func (s *server) writeExport(ctx context.Context, writer http.ResponseWriter, selected filter, format client.ExportFormat) error {
	output := bufio.NewWriterSize(&deadlineWriter{writer}, exportBufferBytes)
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
	writer.Header().Set("Content-Type", contentType)
	for view, err := range s.scanDecisions(ctx, selected.from, selected.until) {
		if err == nil && selected.matches(view) {
			err = writeDecision(new(ConvertView(s.Backend.GetFleet(), *view)))
		}
		if err != nil {
			return err
		}
	}
	return output.Flush()
}

type deadlineWriter struct{ writer http.ResponseWriter }

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(exportWriteTimeout)); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

func formatRow(d *client.Decision) []string {
	formatNames := func(names []string) string { return escapeFormula(strings.Join(names, " ")) }
	formatFloat := func(value float64) string { return strconv.FormatFloat(value, 'g', -1, 64) }
	formatTime := func(t time.Time) string {
		if t.IsZero() {
			return ""
		}
		return t.Format(csvTimeLayout)
	}
	return []string{
		d.ID, formatTime(d.CreatedAt), escapeFormula(d.Initiator), formatNames(d.Members), escapeFormula(d.Action),
		strconv.FormatBool(d.Test), string(d.Vote), string(d.Outcome), string(d.Reason), formatNames(d.HeldUpBy), string(d.Group),
		string(d.Execution), formatNames(d.MissedBy), strconv.Itoa(d.Rounds), formatFloat(d.SplitBound), formatFloat(d.PredictedGo),
		formatTime(d.VoteBy), formatTime(d.ExecuteAt), formatTime(d.ExecuteNotAfter),
	}
}

// escapeFormula puts an apostrophe before each character that a spreadsheet could take for the start of
// a formula: at the start of the cell, and after a separator that another locale splits cells on.
func escapeFormula(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	atCellStart := true
	for _, r := range text {
		if atCellStart && strings.ContainsRune("=+-@＝＋－＠", r) {
			escaped.WriteByte('\'')
		}
		isSkipped := r == '"' || unicode.IsSpace(r) || !unicode.IsPrint(r)
		atCellStart = strings.ContainsRune(";\t\r\n", r) || (atCellStart && isSkipped)
		escaped.WriteRune(r)
	}
	return escaped.String()
}
