// Package jsonrows stores a long table as blocks of compressed JSON. So the table's text is never in memory whole, and all processors can read it.
package jsonrows

import (
	"encoding/json"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"capline/internal/base/codec"
	"capline/internal/base/must"
)

// blockRows is part of the format.
const blockRows = 512

var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		return must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18)))
	})

	errBlock = errors.New("a block of a table has the wrong number of rows")
)

// Append appends the number of rows, and then their blocks.
func Append[T any](data []byte, rows []T) ([]byte, error) {
	data = codec.AppendUint(data, uint64(len(rows)))
	for block := range slices.Chunk(rows, blockRows) {
		text, err := json.Marshal(block)
		if err != nil {
			return nil, err
		}
		data = codec.AppendBytes(data, encoder().EncodeAll(text, nil))
	}
	return data, nil
}

// Read reverses Append. It fails r if the table is malformed.
func Read[T any](r *codec.Reader) []T {
	count := int(codec.Uint[uint32](r))
	var blocks [][]byte
	for len(blocks)*blockRows < count && r.Err() == nil {
		blocks = append(blocks, r.Bytes(math.MaxInt))
	}
	if count == 0 || r.Err() != nil {
		return nil
	}
	rows, decoder := make([]T, count), must.Get(zstd.NewReader(nil))
	defer decoder.Close()
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	for i, block := range blocks {
		reading.Go(func() error { return readBlock(decoder, block, rows[i*blockRows:min(count, (i+1)*blockRows)]) })
	}
	if reading.Wait() != nil {
		r.Fail()
		return nil
	}
	return rows
}

func readBlock[T any](decoder *zstd.Decoder, block []byte, into []T) error {
	text, err := decoder.DecodeAll(block, nil)
	if err != nil {
		return err
	}
	read := into[:0:len(into)] // The decoder appends.
	if err = json.Unmarshal(text, &read); err == nil && len(read) != len(into) {
		return errBlock
	}
	return err
}
