package replica

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A Reach is how far a replica's log goes.
type Reach struct {
	Term      uint64 `json:"term"`
	Index     uint64 `json:"index"`
	Committed uint64 `json:"committed"`
}

// Reach returns this replica's.
func (g *Group[T]) Reach() Reach {
	s := g.Status()
	return Reach{s.LastTerm, s.LastIndex, s.CommitIndex}
}

// Furthest picks, of one or more logs, the one that would win an election, which has whatever any of them holds of committed entries.
// A log that ends before another's committed entries do is behind it or of another history, whatever its term.
func Furthest(logs []Reach) int {
	committed := slices.MaxFunc(logs, func(a, b Reach) int { return cmp.Compare(a.Committed, b.Committed) }).Committed
	return slices.Index(logs, slices.MaxFunc(logs, func(a, b Reach) int {
		return cmp.Or(cmp.Compare(min(a.Index, committed), min(b.Index, committed)), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
	}))
}

// WriteWhole writes all that this replica holds, for ReadWhole: the commands that it has not applied, each after its length,
// a length of zero, and its state. Those commands may never have been committed, so the replica's own machine is left alone.
func (g *Group[T]) WriteWhole(ctx context.Context, w io.Writer) error {
	var state func(io.Writer) error
	var at Point
	captured := make(chan struct{})
	g.locked(func() {
		g.replica.Do(func() {
			g.replica.Capture(func(write func(io.Writer) error, end Point) {
				state, at = write, end
				close(captured)
			})
		})
	})
	select {
	case <-captured:
	case <-g.ctx.Done():
		return g.ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
	if state == nil {
		return errors.New("the replica could not load its state")
	}
	for {
		var commands [][]byte
		var through Point
		var err error
		if g.locked(func() { commands, through, err = g.replica.CommandsAfter(at) }); err != nil {
			return err
		}
		if through.Index == at.Index {
			break
		}
		for _, command := range commands {
			if err := writeCommand(w, command); err != nil {
				return err
			}
		}
		at = through
	}
	if err := writeCommand(w, nil); err != nil {
		return err
	}
	return state(w)
}

func writeCommand(w io.Writer, command []byte) error {
	_, err := w.Write(append(binary.AppendUvarint(nil, uint64(len(command))), command...))
	return err
}

// ReadWhole gives a new machine the state that a replica would have if its whole log were committed.
func ReadWhole[T any](from io.Reader, machine Machine[T]) error {
	in := bufio.NewReader(from)
	var commands [][]byte
	for {
		size, err := binary.ReadUvarint(in)
		if err != nil {
			return err
		} else if size == 0 {
			break
		} else if size > MaxCommand {
			return fmt.Errorf("a replica's log has a command of %d bytes", size)
		}
		command := make([]byte, size)
		if _, err := io.ReadFull(in, command); err != nil {
			return err
		}
		commands = append(commands, command)
	}
	if err := machine.Restore(in); err != nil {
		return err
	}
	for _, command := range commands {
		machine.Apply(command, false)
	}
	return nil
}
