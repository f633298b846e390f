package exchange

import (
	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A Reply acknowledges a request's reports, which are durable by then, and lists the machine's whole open hand.
type Reply struct {
	// Seq is the highest number that the machine has spent at this shard.
	Seq uint64
	// Job and Function are sent only with grants.
	Job      ident.Job
	Function spec.Spec
	Grants   []Grant
}

// A Grant is one task and the keys for it.
type Grant struct {
	Task ident.Task
	// Key is a keys.GroupKey, or for a combine the keys.ResultKey of its output.
	Key [32]byte
	// Inputs are a combine's. A group's record comes from the placer, beside the reply.
	Inputs []Input
}

// An Input is one accepted result under a combine.
type Input struct {
	Group uint32
	// Key is the group's keys.ResultKey.
	Key    [32]byte
	Sealed []byte
}

// Append appends the reply's encoding to dst.
func (p *Reply) Append(dst []byte) []byte {
	dst = codec.AppendLen(codec.AppendUint(dst, p.Seq), len(p.Grants))
	if len(p.Grants) == 0 {
		return dst
	}
	dst = appendFunction(append(dst, p.Job[:]...), p.Function)
	for i := range p.Grants {
		grant := &p.Grants[i]
		dst = append(codec.AppendUint(dst, grant.Task), grant.Key[:]...)
		if !grant.Task.IsCombine() {
			continue
		}
		dst = codec.AppendLen(dst, len(grant.Inputs))
		for _, input := range grant.Inputs {
			dst = append(codec.AppendUint(dst, input.Group), input.Key[:]...)
			dst = codec.AppendBytes(dst, input.Sealed)
		}
	}
	return dst
}

// Decode reads what Append wrote. It reuses p's list of grants, whose inputs alias data.
func (p *Reply) Decode(data []byte) error {
	r := codec.NewReader(data)
	*p = Reply{Seq: codec.Uint[uint64](&r), Grants: p.Grants[:0]}
	count := r.Len(MaxHand)
	if count > 0 {
		r.Fill(p.Job[:])
		p.Function = readFunction(&r)
	}
	for range count {
		grant := Grant{Task: codec.Uint[ident.Task](&r)}
		r.Fill(grant.Key[:])
		if grant.Task.IsCombine() {
			grant.Inputs = make([]Input, r.Len(MaxFanIn))
		}
		for i := range grant.Inputs {
			input := &grant.Inputs[i]
			input.Group = codec.Uint[uint32](&r)
			r.Fill(input.Key[:])
			input.Sealed = r.Bytes(MaxSealedResult)
		}
		p.Grants = append(p.Grants, grant)
	}
	return r.Done()
}

func appendFunction(dst []byte, f spec.Spec) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, f.Cost), f.MemoryMiB), f.Seconds)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, f.Format), f.ResultBytes), f.SummaryBytes)
	if f.Module == [32]byte{} {
		return codec.AppendBool(dst, false)
	}
	return append(codec.AppendBool(dst, true), f.Module[:]...)
}

func readFunction(r *codec.Reader) spec.Spec {
	f := spec.Spec{Cost: codec.Uint[uint32](r), MemoryMiB: codec.Uint[uint32](r), Seconds: codec.Uint[uint32](r)}
	f.Format, f.ResultBytes, f.SummaryBytes = codec.Uint[spec.Format](r), codec.Uint[uint32](r), codec.Uint[uint32](r)
	if r.Bool() {
		r.Fill(f.Module[:])
	}
	return f
}
