package parquetrows

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// checkCodecs refuses what the library cannot unpack.
func (f *File) checkCodecs() error {
	groups := f.file.Metadata().RowGroups
	for _, group := range groups {
		for i, chunk := range group.Columns {
			switch codec, first := chunk.MetaData.Codec, groups[0].Columns[i].MetaData.Codec; {
			case group.NumRows == 0:
			case codec == format.LZO || codec == format.Lz4:
				return fmt.Errorf("the Parquet file is compressed with Hadoop's %s: write it with snappy, zstd, gzip, brotli or lz4_raw", codec)
			case codec != first: // The library would unpack every group as it does the first.
				return fmt.Errorf("the Parquet file has some rows as %s and others as %s: write it again with one compression", first, codec)
			case codec == format.Lz4Raw:
				if err := checkLZ4(f.file, chunk.MetaData); err != nil {
					return damaged(err)
				}
			}
		}
	}
	return nil
}

// checkLZ4 unpacks each page of a chunk. The library takes any fault in one for a lack of room, and doubles its buffer without end.
func checkLZ4(file io.ReaderAt, chunk format.ColumnMetaData) error {
	pages := bufio.NewReader(io.NewSectionReader(file, cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset), chunk.TotalCompressedSize))
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	var plain []byte
	for {
		var header format.PageHeader
		if err := headers.Decode(&header); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		packed, err := io.ReadAll(io.LimitReader(pages, int64(header.CompressedPageSize)))
		if err != nil {
			return err
		}
		if v2 := header.DataPageHeaderV2.V; header.Type == format.DataPageV2 {
			if v2.IsCompressed.Valid && !v2.IsCompressed.V {
				continue
			}
			packed = packed[v2.RepetitionLevelsByteLength+v2.DefinitionLevelsByteLength:]
		}
		plain = slices.Grow(plain[:0], int(header.UncompressedPageSize))[:header.UncompressedPageSize]
		if _, err := lz4.UncompressBlock(packed, plain); err != nil {
			return err
		}
	}
}
