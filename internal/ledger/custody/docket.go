package custody

import (
	"maps"
	"sync"

	"capline/internal/proto/exchange"
)

// Shown has, for each epoch, the highest version in the watermarks that machines have shown.
type Shown map[uint64]uint64

// A docket has those that the directory has yet to compare with its history, and those that it has.
type docket struct {
	mu              sync.Mutex
	pending, judged Shown
}

// ShowWatermark takes a machine's, unless it is forged or no news.
func (v *Vault) ShowWatermark(w exchange.Watermark) {
	if own := v.Watermark(); w.Epoch == 0 || w.Epoch == own.Epoch && w.Version <= own.Version {
		return
	}
	d := &v.docket
	d.mu.Lock()
	defer d.mu.Unlock()
	if w.Version > max(d.pending[w.Epoch], d.judged[w.Epoch]) && v.IsWatermark(w) {
		if d.pending == nil {
			d.pending, d.judged = Shown{}, Shown{}
		}
		d.pending[w.Epoch] = w.Version
	}
}

// Unjudged returns what the directory has yet to see.
func (v *Vault) Unjudged() Shown {
	v.docket.mu.Lock()
	defer v.docket.mu.Unlock()
	return maps.Clone(v.docket.pending)
}

// NoteJudged takes what Unjudged returned, once the directory has found no loss in it.
func (v *Vault) NoteJudged(shown Shown) {
	d := &v.docket
	d.mu.Lock()
	defer d.mu.Unlock()
	for epoch, version := range shown {
		d.judged[epoch] = max(d.judged[epoch], version)
		if d.pending[epoch] <= version {
			delete(d.pending, epoch)
		}
	}
}
