package directory

import "testing"

func TestALaterRestoreStopsACustomerAgainOnlyForAnotherLoss(t *testing.T) {
	s := newSaga(t, 2)
	backup, last := s.backUp(), Inherit{}
	step := func(c Command) {
		before := s.Version()
		if s.do(c); s.LastFact() > before {
			last.History.Add(*s.HistoryFact(before).History)
		}
		s.save()
		s.restoreWith(backup, last)
	}
	s.restoreWith(backup, last)
	for loss := range 2 {
		if step(Command{Finding: &Finding{Old: true}}); !s.MustWarn(acme) {
			t.Errorf("the customer is not told of loss %d", loss)
		}
		if step(Command{Warn: acme}); s.MustWarn(acme) {
			t.Errorf("the customer is told twice of loss %d", loss)
		}
	}
}
