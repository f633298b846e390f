package runner

import (
	"slices"
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func TestCombinesPassAGroupOnlyUntilItHasWaitedLong(t *testing.T) {
	taskOf := func(id ident.Task) *Task { return &Task{Grant: exchange.Grant{Task: id}} }
	old, young, early, late := taskOf(ident.GroupTask(0)), taskOf(ident.GroupTask(1)), taskOf(ident.CombineTask(0)), taskOf(ident.CombineTask(1))
	queue := enqueue(nil, old, 0)
	queue = enqueue(queue, young, LongestQueue/2)
	queue = enqueue(queue, early, LongestQueue/2)
	queue = enqueue(queue, late, LongestQueue)
	if !slices.Equal(queue, []*Task{early, old, late, young}) {
		t.Errorf("the queue is %v, %v, %v, %v", queue[0].Task, queue[1].Task, queue[2].Task, queue[3].Task)
	}
}
