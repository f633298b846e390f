package agent

import (
	"slices"
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func TestCombinesPassAGroupOnlyUntilItHasWaitedLong(t *testing.T) {
	taskOf := func(id ident.Task) *task { return &task{Grant: exchange.Grant{Task: id}} }
	old, young, early, late := taskOf(ident.GroupTask(0)), taskOf(ident.GroupTask(1)), taskOf(ident.CombineTask(0)), taskOf(ident.CombineTask(1))
	queue := enqueue(nil, old, 0)
	queue = enqueue(queue, young, longestQueue/2)
	queue = enqueue(queue, early, longestQueue/2)
	queue = enqueue(queue, late, longestQueue)
	if !slices.Equal(queue, []*task{early, old, late, young}) {
		t.Errorf("the queue is %v, %v, %v, %v", queue[0].Task, queue[1].Task, queue[2].Task, queue[3].Task)
	}
}
