package intake

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Ties returns for each row what families call it, and the family or parent that it names, or zero. Both are as in a Kin.
// byParent tells that some cells name parents, so that attachments may be nested. It reads the rows again, since the scan keeps no names.
func (in *Input) Ties(ctx context.Context) (names, ties []uint64, byParent bool, _ error) {
	const stretch, bytesAtOnce = 4096, 32 << 20
	names, ties = make([]uint64, in.Rows()), make([]uint64, in.Rows())
	largest := in.Largest()
	if largest >= hugeBytes { // Such a row takes buffers that must not lie beside those of the passes before and after.
		debug.FreeOSMemory()
		defer debug.FreeOSMemory()
	}
	var taken atomic.Uint32
	var namesParent atomic.Bool
	readers, ctx := errgroup.WithContext(ctx)
	for range max(1, min(runtime.GOMAXPROCS(0), bytesAtOnce/max(1, largest), int(in.Rows())/stretch)) {
		readers.Go(func() error {
			reader := in.source.newReader()
			for end := taken.Add(stretch); end-stretch < in.Rows() && ctx.Err() == nil; end = taken.Add(stretch) {
				for row := end - stretch; row < min(end, in.Rows()); row++ {
					r, err := in.recordOf(reader, row)
					if err != nil {
						return err
					}
					names[row] = kinName(r.name())
					if *in.namesFamily.at(row) {
						ties[row] = kinName(r.family)
					}
					if r.familyIsParent && !namesParent.Load() {
						namesParent.Store(true)
					}
				}
			}
			return ctx.Err()
		})
	}
	err := readers.Wait()
	return names, ties, namesParent.Load(), err
}

// CountFamilies counts those of all rows, and takes a document that is in none for a family of one.
func (in *Input) CountFamilies() int { return len(in.families.ends) }

// Members returns the rows of one of them. The caller must not change it.
func (in *Input) Members(family int) []uint32 { return in.families.rowsOf(family) }

// Digests returns the two parts of a row's Digest.
func (in *Input) Digests(row uint32) (id, text uint64) {
	digest := in.digests.at(row)
	return digest.ID, digest.Text
}

// FamiliesMatter is false for an input that was read for a function that sees each document alone.
func (in *Input) FamiliesMatter() bool { return !in.source.options.Each }

// FitsAGroup reports whether some rows can be sent, or run, together.
func (in *Input) FitsAGroup(rows []uint32) bool { return in.fitsAGroup(rows) }

// Within returns the digest of the ID of the document from which an attachment was extracted, or zero for any other row.
func (in *Input) Within(row uint32) uint64 {
	for own := row; ; row-- {
		if p := in.pieceOf(row); p != nil && p.isAttachment {
			continue
		} else if row == own {
			return 0
		}
		return in.Digest(row).ID
	}
}

// IsUnreadable tells a file of which no text could be extracted from a blank one, which has the same Digest.
func (in *Input) IsUnreadable(row uint32) bool {
	p := in.pieceOf(row)
	return p != nil && p.reasonBytes > 0
}
