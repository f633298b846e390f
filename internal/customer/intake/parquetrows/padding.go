package parquetrows

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The library takes all of a plain page's bytes for values, and then drops those past the header's count. That refuses
// fastparquet's padding, and accepts a page whose values are out of step. So it is given pages unpacked, and cut to their values.

var errSurplus = errors.New("a page has more values than its header says, so they may belong to other rows: write the file again with another program")

// appendBare appends a page's header and its unpacked body, without padding.
func (c chunk) appendBare(to []byte, header format.PageHeader, packed []byte) ([]byte, error) {
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(packed) {
		return nil, errors.New("a page does not match its checksum")
	}
	body, err := c.unpack(&header, packed)
	if err != nil {
		return nil, err
	}
	end, err := c.endOfValues(&header, slices.Clip(body))
	if err != nil {
		return nil, err
	} else if len(bytes.TrimLeft(body[end:], "\x00")) > 0 {
		return nil, errSurplus
	}
	header.CRC, header.CompressedPageSize, header.UncompressedPageSize = 0, int32(end), int32(end)
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	return append(append(slices.Grow(to, len(encoded)+end), encoded...), body[:end]...), err
}

// endOfValues panics if a length leads out of the page, as the library does.
func (c chunk) endOfValues(header *format.PageHeader, body []byte) (int, error) {
	v1, v2, kind := &header.DataPageHeader.V, &header.DataPageHeaderV2.V, c.Type().Kind()
	if cmp.Or(v1.Encoding, v2.Encoding) != format.Plain || kind <= parquet.Boolean { // Below that is the kind of a column of nulls.
		return len(body), nil
	}
	count, rest := int(header.DictionaryPageHeader.V.NumValues+v1.NumValues+v2.NumValues), body[levelBytes(header):]
	nextSized := func() (content []byte) {
		size := 4 + int64(binary.LittleEndian.Uint32(rest))
		content, rest = rest[4:size], rest[size:]
		return content
	}
	if header.Type == format.DataPage && c.leaf.MaxRepetitionLevel() > 0 {
		nextSized()
	}
	if filled := byte(c.leaf.MaxDefinitionLevel()); filled > 0 && header.Type == format.DataPage {
		levels, err := (&rle.Encoding{BitWidth: bits.Len8(filled)}).DecodeLevels(nil, nextSized())
		if err != nil {
			return 0, err
		}
		count = bytes.Count(slices.Clip(levels)[:count], []byte{filled})
	} else if filled > 0 {
		count -= int(v2.NumNulls)
	}
	switch kind {
	case parquet.ByteArray:
		for range count {
			nextSized()
		}
	case parquet.FixedLenByteArray:
		rest = rest[count*c.Type().Length():]
	default:
		rest = rest[count*physicalBytes[kind]:]
	}
	return len(body) - len(rest), nil
}

var physicalBytes = map[parquet.Kind]int{parquet.Int32: 4, parquet.Int64: 8, parquet.Int96: 12, parquet.Float: 4, parquet.Double: 8}

// levelBytes start a page of version 2, and are never packed.
func levelBytes(header *format.PageHeader) int32 {
	return header.DataPageHeaderV2.V.RepetitionLevelsByteLength + header.DataPageHeaderV2.V.DefinitionLevelsByteLength
}
