package parquetrows

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The library decodes a chunk's pages one after another. So a chunk is cut into runs of pages, by their headers,
// and the library is shown each run as if it were the start of the chunk. Any core can then decode any run.

// A storedPage lies from start to end of its chunk, and has its header before body.
type storedPage struct {
	header           format.PageHeader
	start, body, end int64
}

func (p *storedPage) values() int64 {
	return int64(p.header.DataPageHeader.V.NumValues) + int64(p.header.DataPageHeaderV2.V.NumValues)
}

// weight is about how many bytes the page takes once it is decoded.
func (p *storedPage) weight() int {
	const indexAndLevels = 6
	return int(p.header.UncompressedPageSize) + indexAndLevels*int(p.values())
}

func (p *storedPage) usesDictionary() bool {
	encoding := cmp.Or(p.header.DataPageHeader.V.Encoding, p.header.DataPageHeaderV2.V.Encoding)
	return encoding == format.PlainDictionary || encoding == format.RLEDictionary //nolint:staticcheck // Files still have the older one.
}

// A chunk is one column of one row group.
type chunk struct {
	*parquet.FileColumnChunk
	codec  format.CompressionCodec
	stored *io.SectionReader
	leaf   *parquet.Column
}

// takeChunks returns where each chunk is stored. It lifts the library's bound on each, which pages would pass once unpacked.
func takeChunks(file *parquet.File) (stored [][]*io.SectionReader) {
	for _, group := range file.Metadata().RowGroups {
		var chunks []*io.SectionReader
		for i := range group.Columns {
			meta := &group.Columns[i].MetaData
			chunks = append(chunks, io.NewSectionReader(file, startOf(meta), min(meta.TotalCompressedSize, file.Size()-startOf(meta))))
			meta.TotalCompressedSize = math.MaxInt64 / 2
		}
		stored = append(stored, chunks)
	}
	return stored
}

func (f *File) chunk(group int, leaf *parquet.Column) chunk {
	column := leaf.Index()
	meta := &f.file.Metadata().RowGroups[group].Columns[column].MetaData
	own, _ := f.file.RowGroups()[group].ColumnChunks()[column].(*parquet.FileColumnChunk)
	return chunk{own, meta.Codec, f.stored[group][column], leaf}
}

func (c chunk) pageAt(start int64, buffer *bufio.Reader) (storedPage, error) {
	p, rest := storedPage{start: start}, io.NewSectionReader(c.stored, start, c.stored.Size()-start)
	buffer.Reset(rest)
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(buffer)).Decode(&p.header); err != nil {
		return p, damaged(err)
	}
	read, _ := rest.Seek(0, io.SeekCurrent) // It cannot fail.
	p.body = start + read - int64(buffer.Buffered())
	p.end = p.body + int64(p.header.CompressedPageSize)
	if p.end < p.body || p.end > c.stored.Size() || p.header.UncompressedPageSize < 0 || p.values() < 0 {
		return p, damaged("a page has a size that cannot be")
	}
	return p, nil
}

// A run is some of a chunk's pages of values, after its dictionary if they need that.
type run struct {
	chunk
	dictionary, pages []storedPage
	weight            int
}

// eachRun cuts the chunk into runs of at least some weight. Each decodes the dictionary anew, so one that needs it is no lighter than it.
func (c chunk) eachRun(weight int, buffer *bufio.Reader, take func(run) error) error {
	var dictionary []storedPage
	r, least, left := run{chunk: c}, weight, c.NumValues()
	for at := int64(0); left > 0; {
		p, err := c.pageAt(at, buffer)
		if err != nil {
			return err
		}
		if at = p.end; p.header.Type == format.DictionaryPage && dictionary == nil {
			dictionary = []storedPage{p}
		}
		if p.values() == 0 { // Arrow may write such a page in a column of lists, on which the library panics.
			continue
		}
		if p.usesDictionary() && r.dictionary == nil && dictionary != nil {
			r.dictionary, r.weight, least = dictionary, r.weight+dictionary[0].weight(), max(weight, 2*dictionary[0].weight())
		}
		r.pages, r.weight, left = append(r.pages, p), r.weight+p.weight(), left-p.values()
		if left < 0 {
			return damaged("a column has more values than its footer says")
		} else if r.weight >= least || left == 0 {
			if err := take(r); err != nil {
				return err
			}
			r, least = run{chunk: c}, weight
		}
	}
	return nil
}

func (r run) decode() (pages []parquet.Page, err error) {
	defer recoverDamage(&err)
	var stored []byte
	for _, some := range [...][]storedPage{r.dictionary, r.pages} {
		for _, p := range some {
			packed := make([]byte, p.end-p.body)
			if _, err := io.ReadFull(io.NewSectionReader(r.stored, p.body, p.end-p.body), packed); err != nil {
				return nil, damaged(err)
			}
			if stored, err = r.appendBare(stored, p.header, packed); err != nil {
				return nil, damaged(err)
			}
		}
	}
	_, start, _ := r.stored.Outer()
	decoder := r.PagesFrom(shifted{bytes.NewReader(stored), start})
	defer func() { _ = decoder.Close() }() // It only read.
	for _, p := range r.pages {
		page, err := decoder.ReadPage()
		if err != nil {
			return nil, damaged(err)
		} else if page.NumValues() != p.values() {
			return nil, damaged(fmt.Sprintf("a page has %d values, and its header says %d", page.NumValues(), p.values()))
		}
		pages = append(pages, page)
	}
	return pages, nil
}

// shifted has some bytes from an offset on.
type shifted struct {
	content io.ReaderAt
	offset  int64
}

func (s shifted) ReadAt(p []byte, offset int64) (int, error) {
	return s.content.ReadAt(p, offset-s.offset)
}
