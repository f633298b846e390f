package inference

import (
	"unsafe"

	"capline/guest/tensor"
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

	host tensor.Host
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
}

// newFloats returns numbers that begin a line of the cache, if there are enough of them for that to matter.
func newFloats(count int) []float32 {
	const line = 64
	floats := make([]float32, count+line/4)
	return floats[-uintptr(unsafe.Pointer(&floats[0]))%line/4:][:count]
}

// inRuns visits the rows from 0 to count, in runs of nearly equal length, of at most most.
func inRuns(count, most int, visit func(start, end int)) {
	runs := (count + most - 1) / most
	for i := range runs {
		visit(i*count/runs, (i+1)*count/runs)
	}
}
