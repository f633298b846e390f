package sim

import (
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/proto/api"
)

// rowsSince returns the IDs of the rows after a cursor.
func (s *slicedScene) rowsSince(j *client.Job, after client.Cursor) (ids []string, news client.News) {
	s.insist("reading new rows", func() (err error) {
		ids = nil
		news, err = s.customer.Since(s.ctx, j, after, func(row client.Label) error {
			ids = append(ids, row.ID)
			return nil
		})
		return err
	})
	return ids, news
}

// A program whose read breaks off reads from the same cursor again, and may skip as many rows as it had.
func TestTheRowsOfAJobInSlicesComeInOneOrderWheneverTheyAreRead(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j := s.submitSliced()
		var chain, fromStart []string
		var cursors []client.Cursor
		var rowsBefore []int
		for news := (client.News{Cursor: client.Start}); !news.Ended; time.Sleep(400 * time.Millisecond) {
			cursors, rowsBefore = append(cursors, news.Cursor), append(rowsBefore, len(chain))
			accepted := s.statusOf(j.ID()).Accepted
			var more []string
			more, news = s.rowsSince(j, news.Cursor)
			if chain = append(chain, more...); len(chain) < int(accepted) || len(chain) < len(fromStart) || !slices.Equal(chain[:len(fromStart)], fromStart) {
				s.failf("a chain of cursors gives %d rows of %d, which do not begin with the %d of an earlier read", len(chain), accepted, len(fromStart))
			}
			if fromStart, _ = s.rowsSince(j, client.Start); len(cursors) == 4 {
				s.wipeAll()
			}
		}
		if pieces := len(slices.Compact(slices.Clone(rowsBefore))); len(chain) != slicedGroups || pieces < 4 {
			s.failf("%d rows came, in %d pieces", len(chain), pieces)
		}
		s.untilArchived(j.ID())
		for i, cursor := range cursors {
			if again, news := s.rowsSince(j, cursor); !slices.Equal(again, chain[rowsBefore[i]:]) || news.Stale {
				s.failf("the cursor after %d rows now gives %d, in another order or stale: %+v", rowsBefore[i], len(again), news)
			}
		}
		s.expectSound(j)
	})
}

func TestReadsThatFindNoNewRowLeaveTheTranscriptsAsTheyAre(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, _ := s.submitFirstSlice()
		s.until(j.ID(), "settled in its first slice", func(status client.JobStatus) bool { return status.Slices[0].Settled })
		first := s.closeInstalment(j)
		if second := s.closeInstalment(j); first != 1 || second != 1 {
			s.failf("the rows end before instalment %d, and then before %d", first, second)
		}
	})
}

func (s *slicedScene) closeInstalment(j *client.Job) uint32 {
	next, err := api.CloseInstalment.Call(s.ctx, s.customer.Caller(), api.JobRef{Job: j.ID()})
	s.demand(err, "closing an instalment")
	return next
}
