package custody

import (
	"crypto/hmac"
	"fmt"

	"capline/internal/proto/exchange"
)

func (v *Vault) watermarkAt(version, epoch uint64, interim bool) exchange.Watermark {
	kind := "watermark "
	if interim {
		kind = "interim watermark "
	}
	proof := v.Derive(fmt.Sprint(kind, version, epoch))
	return exchange.Watermark{Version: version, Epoch: epoch, Interim: interim, Proof: exchange.Proof(proof[:])}
}

// RaiseWatermark takes a version that the stored directory has reached. A doubt changes the kind, and not the version.
func (v *Vault) RaiseWatermark(version, epoch uint64, interim bool) {
	isNews := func(w exchange.Watermark) bool {
		return version > w.Version || version > 0 && version == w.Version && interim != w.Interim
	}
	for last := v.watermark.Load(); isNews(v.Watermark()); last = v.watermark.Load() {
		v.watermark.CompareAndSwap(last, new(v.watermarkAt(version, epoch, interim)))
	}
}

// Watermark returns the highest so far, or zero.
func (v *Vault) Watermark() (w exchange.Watermark) {
	if last := v.watermark.Load(); last != nil {
		return *last
	}
	return w
}

// IsWatermark reports whether any incarnation of the cluster gave it out.
func (v *Vault) IsWatermark(w exchange.Watermark) bool {
	genuine := v.watermarkAt(w.Version, w.Epoch, w.Interim)
	return hmac.Equal(genuine.Proof[:], w.Proof[:])
}
