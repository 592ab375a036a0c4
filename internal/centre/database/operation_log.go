package database

import (
	"errors"
	"io"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
)

const (
	operationLogName = "OPERATIONS"
	// maxOperationLogBytes hold about 10,000 operations.
	maxOperationLogBytes = 1 << 20
)

// operation is a write that no station can repeat: an acknowledgement, a resolution or the use of a key.
type operation struct {
	// sequence is header.sequence of the batch that held it.
	sequence uint64
	// key is that of a Summary or an Opening. An empty value deletes it.
	key, value string
}

func (o *operation) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &o.sequence, math.MaxUint64)
	c.Text(&o.key, math.MaxInt32)
	c.Text(&o.value, math.MaxInt32)
}

// operationLog is a second copy of the operations that may be only in pebble's log. Pebble takes damage near the end
// of that log for an interrupted write, and silently drops the rest. Stations then send their reports again.
type operationLog struct {
	file   vfs.File
	writer *record.Writer
}

// close accepts nil.
func (l *operationLog) close() {
	if l != nil {
		_ = l.file.Close() // The fence takes the error.
	}
}

func (d *disk) getOperationLogPath() string {
	return d.options.FS.PathJoin(d.options.Directory, operationLogName)
}

// logOperations follows the writeBatch that held them, and fills in their sequence.
func (d *disk) logOperations(operations []operation) error {
	return d.useInstance(func(current *instance) (err error) {
		log, size := current.operations, int64(0)
		for index := 0; index < len(operations) && err == nil; index++ {
			operations[index].sequence = d.header.sequence
			size, err = log.writer.WriteRecord(encodeValue(&operations[index]))
		}
		if err = errors.Join(err, log.writer.Flush(), log.file.SyncData()); err != nil || size < maxOperationLogBytes {
			return err
		}
		return d.resetOperationLog(current)
	})
}

// resetOperationLog moves all writes into tables, and starts an empty log.
func (d *disk) resetOperationLog(current *instance) error {
	if err := current.db.Flush(); err != nil {
		return err
	}
	file, err := current.db.GetFS().Create(d.getOperationLogPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	current.operations.close()
	current.operations = &operationLog{file, record.NewWriter(file)}
	return durable.SyncDirectory(current.db.GetFS().OpenDir, d.options.Directory)
}

// readLostOperations returns the logged operations that pebble lacks. Damage ends the log, as an interrupted write does.
func (d *disk) readLostOperations() (lost []operation, err error) {
	file, err := d.options.FS.Open(d.getOperationLogPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for reader := record.NewReader(file, 0); ; {
		var encoded []byte
		next, err := reader.Next()
		if err == nil {
			encoded, err = io.ReadAll(next)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || record.IsInvalidRecord(err) {
			return lost, nil
		}
		var logged operation
		if err := errors.Join(err, decodeValue([]byte(operationLogName), encoded, &logged)); err != nil {
			return nil, err
		}
		if logged.sequence > d.header.sequence {
			lost = append(lost, logged)
		}
	}
}

// restoreOperations writes the lost operations again. Each batch keeps its sequence, so a crash repeats only the rest.
func (d *Database) restoreOperations() error {
	lost, err := d.disk.readLostOperations()
	if len(lost) > 0 {
		d.disk.options.Logger.Error("the log of the centre's database is damaged; restoring operators' writes, and stations send the rest again", "operation_count", len(lost))
	}
	for len(lost) > 0 && err == nil {
		next, sequence := d.disk.header, lost[0].sequence
		next.sequence = sequence - 1
		err = d.disk.writeBatchWithHeader(&next, func(batch *pebble.Batch) (err error) {
			for ; len(lost) > 0 && lost[0].sequence == sequence && err == nil; lost = lost[1:] {
				err = d.restoreOperation(batch, &lost[0])
			}
			return err
		})
	}
	return err
}

func (d *Database) restoreOperation(batch *pebble.Batch, lost *operation) error {
	key, value := []byte(lost.key), []byte(lost.value)
	if len(value) == 0 {
		return batch.Delete(key, nil)
	}
	_ = batch.Set(key, value, nil)
	if key[0] == openingPrefix {
		var opening Opening
		err := decodeValue(key, value, &opening)
		d.disk.markDay(batch, opening.UsedAt)
		return err
	}
	summary, err := decodeSummary(key, value)
	if err != nil {
		return err
	}
	change, err := d.startChange(summary.ID)
	change.After = summary
	d.updateIndexes(batch, change, new(alarm.Counts))
	return err
}
