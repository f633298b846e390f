package core

import "capline/internal/ledger/replica/internal/wire"

// The witness gets each mark after the head has it, so it never names entries that the store lacks. The head's next
// write does not wait for it. model/unproven.pml checks the rule, and journal/witness-in-the-commit.md has the costs.

func (m *marks) awaitsWitness() bool { return m.witnessing.Fence != 0 }

// tellWitness passes on the head's latest mark, unless the witness is still taking an earlier one.
func (r *Replica[T]) tellWitness() {
	m := &r.marks
	if m.awaitsWitness() || m.witnessDue.Fence == 0 {
		return
	}
	write, from := m.witnessDue, m.Witness.Version
	write.began = r.now
	m.witnessing, m.witnessDue = write, markWrite{}
	r.driver.Run(WitnessLane, func() func() {
		cell, err := r.config.Marks.SwapWitness(from, write.Mark)
		return func() {
			m.witnessing = (markWrite{})
			if err != nil {
				m.witnessDue = markWrite{}
				r.failMarkWrite(err)
				return
			}
			m.Witness = cell
			r.noteMarks()
			r.tellWitness()
			r.finishMarkWrite(write)
		}
	})
}

// later joins the head's mark and the witness's. Either store may have gone back, and either write may have been lost.
func later(head, witness wire.Mark) wire.Mark {
	mark := head
	if witness.Fence > head.Fence {
		mark.Fence, mark.Boot = witness.Fence, witness.Boot
	} else if witness.Fence == head.Fence && witness.Boot != head.Boot {
		mark.Boot = 0
	}
	if head.Before(witness.Position) {
		mark.Position, mark.Digest = witness.Position, witness.Digest
	}
	if witness.Raised.Term > head.Raised.Term {
		mark.Raised = witness.Raised
	}
	mark.Witness, mark.Proved = max(head.Witness, witness.Witness), max(head.Proved, witness.Proved)
	mark.Left = max(head.Left, witness.Left)
	return mark
}

// setting returns the number of the setting that has reached every cell.
func (m *marks) setting() uint32 {
	if m.Setting.HasStore {
		return min(m.Head.Witness, m.Witness.Witness)
	}
	return m.Head.Witness
}
