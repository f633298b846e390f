package job

import (
	"iter"

	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
)

// A Result is what came of a task: its accepted bytes, or the failure that ended it.
type Result struct {
	Task     ident.Task
	Sealed   []byte
	Failure  exchange.Failure
	Disputed bool
	Inputs   []uint32
}

// Results yields those of the groups, and then those of the combines.
func (j *Job) Results() iter.Seq[Result] {
	return func(yield func(Result) bool) {
		for id := range j.allTasks {
			result := Result{Task: id, Inputs: j.Inputs(id)}
			switch t := j.peek(id); {
			case t.verdict.hasResult():
				result.Sealed, result.Disputed = j.result(id), t.verdict == disputed
			case t.verdict == givenUp:
				result.Failure = exchange.Failure(t.decided)
			default:
				continue
			}
			if !yield(result) {
				return
			}
		}
	}
}

func (j *Job) allTasks(yield func(ident.Task) bool) {
	for _, first := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		for n := range ident.Task(j.listOf(first).Len()) {
			if !yield(first + 2*n) {
				return
			}
		}
	}
}

// Inputs returns the groups under a combine, and none for a group's own task.
func (j *Job) Inputs(id ident.Task) []uint32 {
	if !id.IsCombine() {
		return nil
	}
	return j.inputs(id)
}
