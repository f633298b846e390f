package archive

import (
	"context"

	"capline/internal/base/headway"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// checkSegments finds large results that are missing or cut short, without reading them.
// It goes by their sum, since only the archive names them. Segments that no result uses can thus hide a loss of their size.
func (s *Store) checkSegments(ctx context.Context, archive *directory.Archive) error {
	ctx, cancel := headway.Within(ctx, StorePatience)
	defer cancel()
	var stored int64
	for info, err := range s.Blobs.List(ctx, job.SegmentsOf(archive.Job)) {
		if err != nil {
			return err
		}
		stored += info.Size
	}
	if stored < archive.Results {
		return api.Errorf(api.Damaged, "the blob store has only %d of the %d bytes of its large results: put %s/ back from a copy", stored, archive.Results, job.SegmentsOf(archive.Job))
	}
	return nil
}

// DoubtSegments has the status name a job if its large results are not all there. A failed read alone does not show that,
// since the caller says what to read.
func (s *Store) DoubtSegments(ctx context.Context, archive *directory.Archive, deleted func() bool) {
	if err := s.checkSegments(ctx, archive); api.CodeOf(err) == api.Damaged && !deleted() {
		fault := faultyArchive{Archive: archive, fault: err, segments: true}
		s.unreadable.faulty.Store(fault.key(), fault)
	}
}
