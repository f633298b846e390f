package rpc

import (
	"time"
)

const (
	// AnswerWithin is under a client's first time-out, so that it hears why a call is stuck.
	AnswerWithin = 5 * time.Second
	// AwaitWithin leaves a call that has waited in vain the time to say what for.
	AwaitWithin = AnswerWithin - time.Second
	// SlowAnswerWithin is for calls whose work grows with the job or the blob store.
	SlowAnswerWithin = 2 * time.Minute
	// RetryPause comes between two tries of what fails while a group has no leader.
	RetryPause = 50 * time.Millisecond
)
