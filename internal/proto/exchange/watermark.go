package exchange

import "capline/internal/base/codec"

// A Watermark is the ledgers' word that their stored directory had come as far as a version. A machine keeps the highest that it has had,
// and shows it in its heartbeats to the next incarnation. So that learns if its blob store is an old copy.
// The same incarnation learns from it that its directory was rolled back.
type Watermark struct {
	Version uint64 `json:"version"`
	// Epoch made that version. A cluster that was rolled back makes it again, under another.
	Epoch uint64 `json:"epoch"`
	Proof Proof  `json:"proof"`
	// Interim ones are from a cluster that has yet to learn if it has lost anything itself. They can prove a loss, but take the place of no other.
	Interim bool `json:"interim,omitempty"`
}

// append adds it as a field, unless it is zero.
func (w Watermark) append(dst []byte) []byte { return w.appendAs(dst, watermarkField) }

func (w Watermark) appendAs(dst []byte, tag uint64) []byte {
	if w.Version == 0 {
		return dst
	}
	var field [40]byte
	return appendField(dst, tag, codec.AppendBool(codec.AppendUint((&Stamp{w.Version, w.Proof}).append(field[:0]), w.Epoch), w.Interim))
}

func (w *Watermark) readField(tag uint64, field []byte) {
	if tag == watermarkField {
		w.read(field)
	}
}

func (w *Watermark) read(field []byte) {
	r := codec.NewReader(field)
	if stamp, epoch, interim := readStamp(&r), codec.Uint[uint64](&r), r.Bool(); r.Err() == nil {
		*w = Watermark{stamp.Seq, epoch, stamp.Proof, interim}
	}
}

// Interims are a machine's interim watermarks from the last few incarnations, newest first. The rest are zero.
type Interims [4]Watermark

// With returns them with a newer one, unless that is zero.
func (set Interims) With(w Watermark) Interims {
	if w.Version != 0 {
		copy(set[1:], set[:])
		set[0] = w
	}
	return set
}
