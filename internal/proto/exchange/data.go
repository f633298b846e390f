package exchange

import (
	"capline/internal/base/codec"
	"capline/internal/proto/spec"
)

// AppendData appends the name of a function's data, which may be zero.
func AppendData(dst []byte, d spec.Data) []byte {
	if dst = codec.AppendUint(dst, d.Bytes); d.Bytes == 0 {
		return dst
	}
	return append(append(dst, d.SHA256[:]...), d.Index[:]...)
}

// ReadData reads what AppendData wrote, and reports whether this release can use data of that size. A later one may name more.
func ReadData(r *codec.Reader) (d spec.Data, usable bool) {
	size := codec.Uint[uint64](r)
	if size > 0 {
		r.Fill(d.SHA256[:])
		r.Fill(d.Index[:])
	}
	if size > spec.MaxDataBytes {
		return spec.Data{}, false
	}
	d.Bytes = size
	return d, true
}

// readDataIDs makes a new list, which the policy may keep.
func readDataIDs(r *codec.Reader) []spec.DataID { return codec.List[spec.DataID](r, nil, MaxData) }
