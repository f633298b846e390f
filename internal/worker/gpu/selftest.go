package gpu

import (
	"math"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorop"
)

// selfTest returns a model whose start multiplies on the tensor cores. Opening it compiles kernels and compares them with
// the processor, so a GPU that cannot work is refused at once, and not in the middle of a job.
func selfTest() (_ *tensorop.Model, data []byte) {
	const size = tensor.Panel
	matrix := tensor.Matrix{Bits: 8, Group: size, Rotation: size}
	numbers := make([]float32, matrix.Bytes(size, size)/4) // Any bytes are weights.
	for i := range numbers {
		numbers[i] = float32(math.Sin(float64(i)))
	}
	data = tensorop.AsBytes(numbers)
	product := workspace.Op{Step: workspace.LinearStep(matrix, tensor.GELU), To: workspace.Dense(0, 1, size), From: workspace.Dense(size, 1, size)}
	return &tensorop.Model{
		Bounds: tensorop.Bounds{Shape: workspace.Shape{Floats: 2 * size}, DataSize: uint64(len(data))},
		Start:  []tensorop.List{{Ops: []workspace.Op{product}}},
	}, data
}
