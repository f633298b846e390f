package kernels

import (
	"iter"

	"capline/internal/worker/tensorhost/vector"
)

// A Transfer pairs rows on the device with numbers on the host, which have no gaps.
type Transfer struct {
	Rows
	Numbers []float32
}

// Write copies numbers to the device. The caller may change them at once.
func (q *Queue) Write(transfers []Transfer) {
	for portion, bytes := range portions(transfers) {
		q.makeRoom(bytes+entryBytes*len(portion), 0)
		parts := make([]Part, len(portion))
		for i, t := range portion {
			parts[i] = Part{To: t.Rows, From: t.dense(q.inbox + uint64(len(q.sent)))}
			q.sent = append(q.sent, vector.View[byte](t.Numbers)...)
			q.sent = append(q.sent, make([]byte, -len(q.sent)&15)...)
		}
		copying{}.launch(q, &Step{Parts: parts})
	}
}

// Fetch copies rows, as the work so far leaves them, to their numbers by the end of the next Flush.
func (q *Queue) Fetch(transfers []Transfer) {
	for portion, bytes := range portions(transfers) {
		q.makeRoom(entryBytes*len(portion), bytes)
		parts := make([]Part, len(portion))
		for i, t := range portion {
			parts[i] = Part{To: t.dense(q.outbox + uint64(q.fetchedBytes)), From: t.Rows}
			q.landings = append(q.landings, landing{t.Numbers, q.fetchedBytes})
			q.fetchedBytes += 4 * len(t.Numbers)
		}
		copying{}.launch(q, &Step{Parts: parts})
	}
}

func (t Transfer) dense(at uint64) Rows { return Rows{at, t.Count, t.Width, t.Width} }

// portions divides transfers into runs of one width that fit a box, and tells the most bytes that each takes there.
func portions(transfers []Transfer) iter.Seq2[[]Transfer, int] {
	return func(yield func([]Transfer, int) bool) {
		var portion []Transfer
		numbers := 0
		end := func() bool { return len(portion) == 0 || yield(portion, 4*numbers+16*len(portion)) }
		for _, t := range transfers {
			for top, most := 0, maxWidth/t.Width; top < t.Count; top += most {
				rows := t.Slice(top, min(top+most, t.Count))
				size := rows.Count * rows.Width
				if numbers+size > maxWidth || len(portion) == MaxParts || len(portion) > 0 && portion[0].Width != t.Width {
					if !end() {
						return
					}
					portion, numbers = portion[:0], 0
				}
				portion, numbers = append(portion, Transfer{rows, t.Numbers[top*t.Width:][:size]}), numbers+size
			}
		}
		end()
	}
}
