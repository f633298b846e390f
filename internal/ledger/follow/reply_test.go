package follow

import (
	"encoding/json"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

func wholeUpdate(owners int) feed.Update {
	update := feed.Update{To: 9, Whole: true}
	for i := range owners {
		update.Enrollments = append(update.Enrollments, feed.Enrollment{ID: ident.Enrollment(i + 1), Presence: roster.Presence(i % 3), Barred: i%50 == 0, Suspended: i%100 == 0})
	}
	return update
}

func TestAReplyCarriesEveryStandingInAFewBytes(t *testing.T) {
	sent := wholeUpdate(10_000)
	sent.Enrollments = append(sent.Enrollments, feed.Enrollment{ID: 16_000_000}, feed.Enrollment{ID: 7, Barred: true})
	r := replyOf(directory.Portion{Update: sent})
	if size := len(must.Get(json.Marshal(r))) + len(r.Attached); size > 5*len(sent.Enrollments) {
		t.Errorf("it has %d bytes", size)
	}
	if got, err := r.portion(); err != nil || !got.Whole || !slices.Equal(got.Enrollments, sent.Enrollments) {
		t.Errorf("it gave %d other standings, and %v", len(got.Enrollments), err)
	}
	r.Attached = r.Attached[:len(r.Attached)-1]
	if _, err := r.portion(); err == nil {
		t.Error("one that was cut short was read")
	}
}

func BenchmarkWholeUpdate(b *testing.B) {
	sent := wholeUpdate(500_000)
	b.Run("attached", func(b *testing.B) {
		for b.Loop() {
			r := replyOf(directory.Portion{Update: sent})
			must.Get(r.portion())
			b.ReportMetric(float64(len(r.Attached)), "bytes")
		}
	})
	b.Run("json", func(b *testing.B) {
		for b.Loop() {
			text := must.Get(json.Marshal(sent))
			if err := json.Unmarshal(text, new(feed.Update)); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(len(text)), "bytes")
		}
	})
}
