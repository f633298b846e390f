package parquetrows

import (
	"fmt"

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
			}
		}
	}
	return nil
}

// checkLZ4 unpacks a page of that codec. The library takes any fault in one for a lack of room, and doubles its buffer without end.
func checkLZ4(codec format.CompressionCodec, header *format.PageHeader, packed []byte) error {
	v2 := &header.DataPageHeaderV2.V
	if codec != format.Lz4Raw || header.Type == format.DataPageV2 && v2.IsCompressed.Valid && !v2.IsCompressed.V {
		return nil
	}
	_, err := lz4.UncompressBlock(packed[v2.RepetitionLevelsByteLength+v2.DefinitionLevelsByteLength:], make([]byte, header.UncompressedPageSize))
	return err
}
