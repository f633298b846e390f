package inference

import (
	"capline/guest/tensor"
	"capline/guest/workspace"
)

// A stack is what encoders and decoders share: the sizes and the weights of a transformer's layers.
type stack struct {
	// Width is that of a token's state, and Inner that within the feed-forward part.
	Width, Inner int
	// Tokens is the most that it reads.
	Tokens     int
	Attention  tensor.Attention
	Activation tensor.Activation
	Words      tensor.Table
	Layers     []layer

	host  *workspace.Host
	shape workspace.Shape
}

type layer struct {
	// Project gives a token's queries, keys and values side by side, and Mix takes what attention makes of them.
	Project, Mix tensor.Matrix
	// Only a decoder has a Gate.
	Gate, Up, Down          tensor.Matrix
	AttentionNorm, FeedNorm tensor.Norm

	// Some decoders normalize each head of their queries and keys, and some leave positions out of a few layers.
	QueryNorm, KeyNorm *tensor.Norm
	Unturned           bool
	// Integers says that its attention is in integers. The converter sets it where that loses little.
	Integers bool
}

// An area is where some of the workspace begins.
type area int

func (a area) rows(count, width int) workspace.Rows { return workspace.Dense(int(a), count, width) }

// allot sets so many numbers aside, before the workspace is reserved. Each area begins a line of a processor's cache.
func (s *stack) allot(count int) area {
	const line = 16
	at := s.shape.Floats
	s.shape.Floats += uint32((count + line - 1) / line * line)
	return area(at)
}

// allotCache returns the number of a further cache, for keys of this width.
func (s *stack) allotCache(width int) int {
	s.shape.Tokens, s.shape.Width, s.shape.HeadSize = uint32(s.Tokens), uint32(width), uint32(s.Attention.HeadSize)
	s.shape.Caches++
	return int(s.shape.Caches - 1)
}

func (s *stack) reserve(host workspace.Imports) {
	s.host = &workspace.Host{Imports: host}
	s.host.Reserve(s.shape)
}

// lookUp fills rows from a table, by way of an area that has room for the IDs.
func (s *stack) lookUp(to workspace.Rows, ids []uint32, table tensor.Table, through area) {
	s.host.WriteIDs(through.rows(1, len(ids)), ids)
	s.host.Lookup(to, through.rows(len(ids), 1), table)
}

// inRuns visits the rows from 0 to count, in runs of nearly equal length, of at most most.
func inRuns(count, most int, visit func(start, end int)) {
	runs := (count + most - 1) / most
	for i := range runs {
		visit(i*count/runs, (i+1)*count/runs)
	}
}
