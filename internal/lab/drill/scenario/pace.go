package scenario

import (
	"iter"
	"math"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// Contents say which documents each group of a job has.
type Contents struct {
	DocsPerGroup, DocBytes Range
	Dice                   Dice
}

// Documents yields the length of each of a group's documents, with a random number that picks its text.
func (c Contents) Documents(group uint32) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		dice := c.Dice.Stream(uint64(group))
		for range c.DocsPerGroup.Count(dice.Float()) {
			pick := dice.Uint64()
			if !yield(c.DocBytes.Count(dice.Float()), pick) {
				return
			}
		}
	}
}

// Measure counts a group's documents and their bytes.
func (c Contents) Measure(group uint32) (documents, bytes int) {
	for length := range c.Documents(group) {
		documents, bytes = documents+1, bytes+length
	}
	return documents, bytes
}

// A Pace says how long each task of a job takes.
type Pace struct {
	WorkMs, SlowMs     Range
	CombineMs          Range
	SlowShare, MsPerKB float64
	Each               bool
	Contents           Contents
	Dice               Dice
	// First is the number in the whole job of what its holder calls group 0, which is not zero for a later slice.
	First uint32
}

// Of returns how long the task keeps a core of speed 1.
func (p *Pace) Of(task ident.Task) time.Duration {
	if !task.IsCombine() {
		task = ident.GroupTask(p.First + task.Index())
	}
	dice := p.Dice.Stream(uint64(task))
	if task.IsCombine() {
		return time.Duration(p.CombineMs.At(dice.Float()) * float64(time.Millisecond))
	}
	ms := p.WorkMs.At(dice.Float())
	if dice.Chance(p.SlowShare) {
		ms = p.SlowMs.At(dice.Float())
	}
	if p.MsPerKB > 0 {
		_, bytes := p.Contents.Measure(task.Index())
		ms += p.MsPerKB * float64(bytes) / 1000
	}
	return time.Duration(ms * float64(time.Millisecond))
}

// InPieces reports whether the task's time is spent on its documents, one by one.
func (p *Pace) InPieces(task ident.Task) bool { return p.Each && !task.IsCombine() }

// OfPiece returns one document's part of its group's time, by its bytes.
func (p *Pace) OfPiece(task ident.Task, docs [][]byte, place int) time.Duration {
	bytes := 0
	for _, doc := range docs {
		bytes += len(doc)
	}
	if bytes == 0 {
		return p.Of(task) / time.Duration(len(docs))
	}
	return time.Duration(float64(p.Of(task)) * float64(len(docs[place])) / float64(bytes))
}

// timeLimit is the default, unless a task could take longer than that at the given speed.
func (p *Pace) timeLimit(groups uint32, speed float64) uint32 {
	longest := max(p.WorkMs.High, p.CombineMs.High) / 1000
	if p.SlowShare > 0 || p.MsPerKB > 0 {
		for group := range groups {
			longest = max(longest, p.Of(ident.GroupTask(group)).Seconds())
		}
	}
	const forTheFunction = 1
	return uint32(min(max(math.Ceil(longest/speed)+forTheFunction, spec.DefaultSeconds), spec.MaxSeconds))
}
