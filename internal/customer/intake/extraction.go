package intake

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/text/encoding"

	"capline/internal/customer/intake/extract"
)

// An extraction has the extracted texts of an input's documents. They are made once, when first needed, and lie in a scratch file.
type extraction struct {
	// raw is the input as it was saved, and rows are those of its rows that an extractor takes, in order.
	raw  *Input
	rows column[uint32]
	// unreadable says of some of those why no extractor can take it.
	unreadable map[uint32]string

	once sync.Once
	err  error
	file *os.File
	// mu guards what fills the file, up to end, and the count of rows that are done. Cores that each wrote a piece would queue for the file.
	mu      sync.Mutex
	filling *bufio.Writer
	end     int64
	done    int
	// release removes the file.
	release      func()
	pieces       column[piece]
	inlineImages atomic.Int64
	skipped      atomic.Int64
	mails        atomic.Uint32
	// contents covers every piece's ID and text.
	contents [sha256.Size]byte
}

// A piece is a document's own text, or an attachment's. The file has its ID, the reason why it is unreadable, its text, and any mark.
type piece struct {
	at                    int64
	of                    uint32
	idBytes, reasonBytes  uint16
	isAttachment, hasMark bool
	size, checksum        uint32
	digest                Digest
}

// run extracts every document, unless that has been done.
func (x *extraction) run(ctx context.Context) error {
	x.once.Do(func() {
		x.file, x.release, x.err = newScratch()
		if x.err == nil {
			x.filling = bufio.NewWriterSize(x.file, 256<<10)
			x.err = x.extractAll(ctx)
			if x.filling.Flush() != nil { // It keeps the error of any write.
				x.err = fmt.Errorf("%w; set TMPDIR to a folder with room", x.filling.Flush())
			}
		}
	})
	return x.err
}

func (x *extraction) close() {
	if x != nil && x.release != nil {
		x.release()
	}
}

// extractAll takes a stretch of documents at a time, on as many cores as their size allows.
func (x *extraction) extractAll(ctx context.Context) error {
	const stretch, bytesAtOnce = 16 << 10, 2 * extract.MostBytes
	// Little stays live here, so the collector would run every few milliseconds, and stop all cores each time. These pages are never touched.
	defer runtime.KeepAlive(make([]byte, min(128<<20, int(x.rows.length)<<20)))
	contents, room := sha256.New(), semaphore.NewWeighted(bytesAtOnce)
	for first := uint32(0); first < x.rows.length; first += stretch {
		count := int(min(stretch, x.rows.length-first))
		pieces, sums := make([][]piece, count), make([][]byte, count)
		sizeOf := func(i uint32) int64 { return int64(x.raw.places.at(*x.rows.at(first + i)).size) }
		// Large files come first, so that no core is left with one at the end.
		order := inOrder(make([]uint32, count))
		slices.SortStableFunc(order, func(a, b uint32) int { return cmp.Compare(sizeOf(b)>>16, sizeOf(a)>>16) })
		err := onAllCores(ctx, count, runtime.GOMAXPROCS(0), func() func(int) error {
			read, names := x.raw.RowReader(ctx), x.raw.source.newReader()
			return func(turn int) (err error) {
				i := order[turn]
				if err := room.Acquire(ctx, sizeOf(i)); err != nil {
					return err
				}
				defer room.Release(sizeOf(i))
				pieces[i], sums[i], err = x.extract(ctx, read, names, *x.rows.at(first + i))
				x.countOne()
				return err
			}
		})
		if err != nil {
			return err
		}
		for i := range pieces {
			contents.Write(sums[i])
			for _, p := range pieces[i] {
				x.pieces.add(p)
			}
		}
	}
	contents.Sum(x.contents[:0])
	return nil
}

func (x *extraction) countOne() {
	if progress := x.raw.source.options.Extracting; progress != nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.done++
		progress(x.done)
	}
}

// unpack returns the rows that a raw one gives.
func (x *extraction) unpack(ctx context.Context, read func(uint32) (Document, []byte, error), names *reader, row uint32) ([]Document, error) {
	doc, saved, err := read(row)
	if err != nil {
		return nil, err
	} else if why := x.unreadable[row]; why != "" {
		var u unpacking
		u.addFile(doc.ID, doc.Bytes, nil, why)
		return u.docs, nil
	}
	name, u := doc.ID, unpacking{cancelled: ctx.Done()}
	if !x.raw.isFile(row) {
		r, err := x.raw.recordOf(names, row)
		if name = r.fileName(); err != nil {
			return nil, err
		}
	}
	if charset := x.raw.source.documentCharset; charset != encoding.Nop && !isUTF16(charset) {
		u.fallback = charset
	}
	e := extractorOf(name, doc.Bytes)
	if saved != nil && extractorOf(name, saved) == e { // A mail or a web page names its own charsets.
		doc.Bytes = saved
	}
	u.add(e, doc.ID, doc.Bytes)
	if e == mailExtractor {
		x.mails.Add(1)
	}
	x.inlineImages.Add(int64(u.inlineImages))
	x.skipped.Add(int64(u.skipped))
	return u.docs, u.failure
}

// extract writes the pieces of one row to the file, and returns them with a digest of them all.
func (x *extraction) extract(ctx context.Context, read func(uint32) (Document, []byte, error), names *reader, row uint32) (pieces []piece, sum []byte, _ error) {
	docs, err := x.unpack(ctx, read, names, row)
	if err != nil {
		return nil, nil, err
	}
	whole := sha256.New()
	for i, part := range docs {
		id, own := []byte(part.ID), sha256.Sum256(part.Bytes)
		_, _ = fmt.Fprintf(whole, "%q %q %x\n", id, part.Unreadable, own) // Hashes never fail.
		var mark []byte
		if part.Raw != nil {
			mark = markOf(part.Raw)
		}
		at, err := x.write(id, []byte(part.Unreadable), part.Bytes, mark)
		if err != nil {
			return nil, nil, err
		}
		pieces = append(pieces, piece{
			at: at, of: row, idBytes: uint16(len(id)), reasonBytes: uint16(len(part.Unreadable)), isAttachment: i > 0, hasMark: mark != nil,
			size: uint32(len(part.Bytes)), checksum: checksum(id, part.Bytes), digest: digestOf(id, part.Bytes, own),
		})
	}
	return pieces, whole.Sum(nil), nil
}

// write returns where in the file some bytes will lie, end to end.
func (x *extraction) write(parts ...[]byte) (at int64, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	at = x.end
	for _, part := range parts {
		_, err = x.filling.Write(part)
		x.end += int64(len(part))
	}
	return at, err
}

// document reads a piece, with so many bytes of its text.
func (x *extraction) document(p *piece, textBytes uint32) (Document, error) {
	text := int(p.idBytes) + int(p.reasonBytes)
	entry := make([]byte, text+int(textBytes))
	if _, err := x.file.ReadAt(entry, p.at); err != nil {
		return Document{}, fmt.Errorf("reading extracted text back: %w", err)
	}
	return Document{ID: string(entry[:p.idBytes]), Unreadable: string(entry[p.idBytes:text]), Bytes: entry[text:]}, nil
}
