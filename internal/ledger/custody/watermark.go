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
	proof := v.Derive(fmt.Sprint(kind, version, epoch, v.salt))
	return exchange.Watermark{Version: version, Epoch: epoch, Interim: interim, Proof: exchange.Proof(proof[:])}
}

// RaiseWatermark takes a version that the register has reached.
func (v *Vault) RaiseWatermark(version, epoch uint64, interim bool) {
	for last := v.watermark.Load(); version > v.Watermark().Version; last = v.watermark.Load() {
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
