package parquetrows

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

var (
	anotherStart = regexp.MustCompile(Magic)
	errJoined    = errors.New("several Parquet files were joined end to end, and only one of them could be read: put them in a folder, and pass that")
)

// checkFooter demands that the footer explain the whole file, since rows that it omits would be lost in silence.
func checkFooter(file *parquet.File) error {
	rows, explained := int64(0), int64(len("PAR1"))
	for _, group := range file.Metadata().RowGroups {
		rows += group.NumRows
		for i := range group.Columns {
			c := &group.Columns[i]
			explained = max(explained, startOf(&c.MetaData)+c.MetaData.TotalCompressedSize, c.MetaData.BloomFilterOffset+int64(c.MetaData.BloomFilterLength),
				c.ColumnIndexOffset+int64(c.ColumnIndexLength), c.OffsetIndexOffset+int64(c.OffsetIndexLength))
		}
	}
	if rows != file.NumRows() {
		return damaged(fmt.Sprintf("its row groups have %d rows, and its footer says %d", rows, file.NumRows()))
	}
	var ending [8]byte
	if _, err := io.ReadFull(io.NewSectionReader(file, file.Size()-int64(len(ending)), int64(len(ending))), ending[:]); err != nil {
		return damaged(err)
	}
	// Some writers leave bytes before the footer that it does not name. But so does whatever was put before the footer's own
	// file, which then starts no further in than their number.
	spare := file.Size() - int64(len(ending)) - int64(binary.LittleEndian.Uint32(ending[:])) - explained
	if spare > 0 && anotherStart.MatchReader(bufio.NewReader(io.NewSectionReader(file, 1, spare+int64(len(Magic))))) {
		return errJoined
	}
	return nil
}

func startOf(chunk *format.ColumnMetaData) int64 {
	return cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
}
