package bids

import (
	"slices"
	"time"
)

// A machine's cores are only its own word, so what it gains by them is bounded: at most headStart for each further one, up to mostCores.
const mostCores, headStart = 16, 10 * time.Second

// A line holds the bidders that wait at one shard.
type line struct {
	// byCores has a queue for each size of machine, in the order of arrival.
	byCores [mostCores][]waiter
	length  int
	tickets uint64
}

type waiter struct {
	bidder *Bidder
	ticket uint64
	since  Moment
}

func (l *line) push(b *Bidder, now Moment) {
	queue := &l.byCores[min(max(b.cores, 1), mostCores)-1]
	l.length, l.tickets = l.length+1, l.tickets+1
	*queue = append(*queue, waiter{b, l.tickets, now})
}

// next returns the queue whose head has its turn, in a line that is not empty. That is the first to have come, but for its head start
// in the present overload, which has lasted for crowded. A request costs a placer the same whatever it carries,
// so large machines get more done with what time it has.
func (l *line) next(crowded, now Moment) (queue *[]waiter) {
	var longest Moment
	for i := range l.byCores {
		if len(l.byCores[i]) == 0 {
			continue
		}
		head := l.byCores[i][0]
		waited := min(crowded, now-head.since)
		waited += Moment(i) * min(waited, headStart)
		if queue == nil || waited > longest || waited == longest && head.ticket < (*queue)[0].ticket {
			queue, longest = &l.byCores[i], waited
		}
	}
	return queue
}

// longestWait is that of any machine in the line.
func (l *line) longestWait(now Moment) (longest time.Duration) {
	for _, queue := range &l.byCores {
		if len(queue) > 0 {
			longest = max(longest, now-queue[0].since)
		}
	}
	return longest
}

func (l *line) pop(queue *[]waiter) {
	(*queue)[0], *queue, l.length = waiter{}, (*queue)[1:], l.length-1
}

// sweep keeps the line of a shard that deals nothing from filling with machines that have gone.
func (l *line) sweep(bidders int) {
	if l.length <= 2*bidders {
		return
	}
	l.length = 0
	for i := range l.byCores {
		l.byCores[i] = slices.DeleteFunc(l.byCores[i], func(w waiter) bool { return w.bidder.home == nil })
		l.length += len(l.byCores[i])
	}
}
