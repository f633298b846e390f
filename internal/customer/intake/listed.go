package intake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
)

// A finding is what the first pass makes of one document. It depends on no other, so a folder's files are examined on all cores.
type finding struct {
	summary
	err   error
	unfit *unfit
	// isNative is as for Input.Natives, and isOwn tells that the file looks like Capline's own.
	isNative, isOwn bool
}

func (r *reader) examine(record *record) (f finding) {
	f.err = r.check(record)
	if f.err != nil {
		return f
	}
	content, err := r.content(*record)
	if errors.Is(err, errLeftForLater) {
		return finding{err: err}
	} else if record.isListed {
		f.isOwn = r.source.isOwnListed(*record, content, cmp.Or(err, r.excused))
	}
	f.err = err
	if err != nil {
		return f
	}
	f.summary, f.isNative = summarize(record, content), r.native != ""
	f.err = cmp.Or(r.excused, r.checkListed(*record, content), r.checkNative(*record))
	f.unfit = r.source.options.unfitIn(f.err)
	if f.unfit != nil {
		f.err, f.isNative = nil, false
		if e := extractorOf(record.fileName(), content); e != nil && (e != pageExtractor || r.native == "") {
			f.unfit = &unfit{isNative: f.unfit.isNative || e.isNative}
		}
	} else if f.isExtracted && r.source.options.mayExtract() && isNamedAsNative(record.fileName()) && isEmptied(record.fileName(), content) {
		f.unfit = &unfit{isNative: true} // It was one, so the input is a collection.
	}
	f.err = cmp.Or(f.err, checkFamilyCell(record))
	return f
}

// errLeftForLater keeps the memory of the files that are examined side by side within bounds.
var errLeftForLater = errors.New("the file is large")

// readListed takes a folder's files, which are its first rows. It reports whether the scan may go on.
func (s *scanner) readListed(ctx context.Context, inTurn *reader) (goesOn bool, _ error) {
	const atOnce, mostReaders, largestAhead = 4096, 16, 4 << 20
	readers := make(chan *reader, mostReaders)
	for range min(runtime.GOMAXPROCS(0), mostReaders) {
		readers <- &reader{source: s.in.source, largest: largestAhead}
	}
	var records []record
	var found []finding
	for inTurn.lines.offset < s.in.source.listingEnd {
		records = records[:0]
		for len(records) < atOnce && inTurn.lines.offset < s.in.source.listingEnd {
			r, err := inTurn.next()
			if err != nil {
				return false, err
			}
			r.id = bytes.Clone(r.id)
			records = append(records, record{offset: r.offset, id: r.id, path: r.id, isListed: true})
		}
		found = slices.Grow(found[:0], len(records))[:len(records)]
		err := onAllCores(ctx, len(records), len(readers), func() func(int) error {
			return func(i int) error {
				r := <-readers
				found[i] = r.examine(&records[i])
				readers <- r
				return nil
			}
		})
		if err != nil {
			return false, err
		}
		for i := range records {
			if errors.Is(found[i].err, errLeftForLater) {
				found[i] = s.reader.examine(&records[i])
			}
			s.noteRow(&records[i], false)
			if !s.admit(&records[i], &found[i]) || s.full() {
				return false, ctx.Err()
			}
		}
	}
	return true, nil
}
