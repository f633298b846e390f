package parquetrows

import (
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"
)

// checkCodecs refuses what the library cannot unpack.
func (f *File) checkCodecs() error {
	for _, group := range f.file.Metadata().RowGroups {
		for _, chunk := range group.Columns {
			if codec := chunk.MetaData.Codec; group.NumRows > 0 && (codec == format.LZO || codec == format.Lz4) {
				return fmt.Errorf("the Parquet file is compressed with Hadoop's %s: write it with snappy, zstd, gzip, brotli or lz4_raw", codec)
			}
		}
	}
	return nil
}

// unpack returns a page's levels and values.
func (c chunk) unpack(header *format.PageHeader, packed []byte) ([]byte, error) {
	levels, isPacked := levelBytes(header), header.DataPageHeaderV2.V.IsCompressed
	// parquet-mr stores no bytes at all for the values of a page of nulls, which no codec takes.
	if c.codec == format.Uncompressed || isPacked.Valid && !isPacked.V || int(levels) == len(packed) {
		return packed, nil
	}
	values, err := parquet.LookupCompressionCodec(c.codec).Decode(make([]byte, header.UncompressedPageSize), packed[levels:])
	return slices.Insert(values, 0, packed[:levels]...), err
}

// unpacked stands in for a codec, since the library is given pages that unpack has been through.
type unpacked struct{ compress.Codec }

func (unpacked) Decode(dst, src []byte) ([]byte, error) { return append(dst[:0], src...), nil }

var pagesAreUnpacked = parquet.FileCompressionCodecs(
	unpacked{&parquet.Snappy}, unpacked{&parquet.Gzip}, unpacked{&parquet.Brotli}, unpacked{&parquet.Zstd}, unpacked{&parquet.Lz4Raw})
