package tensorop

import "capline/guest/workspace"

// fetchRows is about how many rows' products take a processor as long as fetching their weights.
const fetchRows = 48

// A Cost estimates a list's time, in products of bytes. It decides no result.
type Cost struct {
	// Own is what the list costs in any batch, and Shared what more it costs alone, in waiting for weights.
	Own, Shared float64
}

// Alone is the whole cost.
func (c Cost) Alone() float64 { return c.Own + c.Shared }

// Cost adds up that of each operation.
func (l List) Cost() (c Cost) {
	const anOperation, aNumber, aPair = 1e5, 100, 10
	for i := range l.Ops {
		op := &l.Ops[i]
		rows, width := float64(op.From.Count), float64(op.From.Width)
		c.Own += anOperation
		switch op.Kind {
		case workspace.Linear, workspace.Gated:
			weights := width * float64(op.To.Width) * float64(op.Bits/8)
			if op.Kind == workspace.Gated {
				weights *= 2
			}
			c.Own, c.Shared = c.Own+rows*weights, c.Shared+max(0, fetchRows-rows)*weights
		case workspace.Recall:
			c.Own += aPair * rows * width * float64(op.Position)
		case workspace.Attend:
			c.Own += aPair * rows * width * float64(op.Second.Count)
		case workspace.Store:
			c.Own += aNumber * float64(numbers(op.Second))
		case workspace.Fetch, workspace.Highest, workspace.Add:
			c.Own += aNumber * rows * width
		default:
			c.Own += aNumber * float64(numbers(op.To))
		}
	}
	return c
}
