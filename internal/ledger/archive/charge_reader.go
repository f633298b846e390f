package archive

import (
	"capline/internal/base/codec"
	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// A ChargeReader goes through the parts of [kernel.Job.Charges] in order, once the job that made them may be gone.
type ChargeReader struct {
	// Groups and Readers count what has been read so far, and Sum is the digest of what Next has returned.
	Groups  uint32
	Readers uint64
	Sum     ident.Hash
}

// Next shows skip each group of a part with its readers, and returns the part for a run that leaves out those that it says.
func (c *ChargeReader) Next(part []byte, skip func(group uint32, readers []ident.Enrollment) bool) []byte {
	next := make([]byte, 0, len(part))
	var readers []ident.Enrollment
	for r := codec.NewReader(part); r.More(); c.Groups++ {
		r.Bool()
		readers = codec.List(&r, readers[:0], len(part))
		next, c.Readers = codec.AppendList(codec.AppendBool(next, skip(c.Groups, readers)), readers), c.Readers+uint64(len(readers))
	}
	c.Sum = kernel.Chain(c.Sum, next)
	return next
}
