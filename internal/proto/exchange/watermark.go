package exchange

import "capline/internal/base/codec"

// A Watermark is the ledgers' word that their register had come as far as a version. A machine keeps the highest that it has had,
// and shows it in its heartbeats to the next incarnation. So that learns if its blob store is an old copy.
type Watermark struct {
	Version uint64 `json:"version"`
	Proof   Proof  `json:"proof"`
}

// append adds it as a field, unless it is zero.
func (w Watermark) append(dst []byte) []byte {
	if w.Version == 0 {
		return dst
	}
	var field [24]byte
	return appendField(dst, watermarkField, (&Stamp{w.Version, w.Proof}).append(field[:0]))
}

func (w *Watermark) readField(tag uint64, field []byte) {
	if tag == watermarkField {
		r := codec.NewReader(field)
		if stamp := readStamp(&r); r.Err() == nil {
			*w = Watermark{stamp.Seq, stamp.Proof}
		}
	}
}
