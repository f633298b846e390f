package api

import (
	"slices"

	"capline/internal/base/codec"
)

// A packedReply has lists of groups, which follow its JSON in a shorter form. pack returns the rest, and changes nothing.
type packedReply interface {
	pack(dst []byte) (rest any, lists []byte)
}

type unpackedReply interface{ unpack(r *codec.Reader) }

func (s JobStatus) pack(dst []byte) (any, []byte) {
	dst = s.PackFindings(dst)
	return s, dst
}

func (s *JobStatus) unpack(r *codec.Reader) { s.UnpackFindings(r) }

func (l JobList) pack(dst []byte) (any, []byte) {
	l.Jobs = slices.Clone(l.Jobs)
	for i := range l.Jobs {
		dst = l.Jobs[i].PackFindings(dst)
	}
	return l, dst
}

func (l *JobList) unpack(r *codec.Reader) {
	for i := range l.Jobs {
		l.Jobs[i].unpack(r)
	}
}

func (g Given) pack(dst []byte) (any, []byte) {
	dst = codec.MoveSteps(dst, &g.Groups)
	return g, dst
}

func (g *Given) unpack(r *codec.Reader) { g.Groups = codec.Steps(r, g.Groups) }
