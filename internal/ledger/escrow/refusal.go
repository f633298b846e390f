package escrow

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// A ledger whose disk takes no copy stops nothing, since others then keep it. But one more failure
// would stop every list and archive, so the status names that ledger.

// refusalStands is the least time for which it does, since a disk that refused a large copy may still take a small one.
const refusalStands = 30 * time.Second

type refusal struct {
	cause error
	at    time.Time
}

func (s *shelf) noteRefusal(cause error) {
	if cause != nil {
		s.refused.Store(&refusal{cause, time.Now()})
	}
}

// retryDisk forgets a refusal once the disk takes a draft again.
func (s *shelf) retryDisk(ctx context.Context) {
	last := s.refused.Load()
	if last == nil || time.Since(last.at) < refusalStands {
		return
	}
	d, err := s.draft(ctx, "trial", strings.NewReader("trial"))
	if err != nil {
		return
	}
	defer d.close()
	if d.sync() == nil {
		s.refused.CompareAndSwap(last, nil)
	}
}

// Troubles has a sentence for the cluster's status while this ledger's disk refuses copies.
func (s *Store) Troubles() []string {
	last := s.shelf.refused.Load()
	if last == nil {
		return nil
	}
	return []string{fmt.Sprintf("ledger %d has a disk that refuses copies of recent blobs, so submits and archives need other ledgers in its place: %v", s.config.Node, last.cause)}
}
