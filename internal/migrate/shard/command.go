package shard

import (
	"encoding/json"
	"time"

	"capline/internal/base/codec"
	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
)

// CommandVersion is the first byte of a log entry.
const CommandVersion = 1

const (
	opTurn uint8 = iota + 1
	opSync
	opCancel
	opResume
	opCheckpoint
	opCancelAll
	opAdopt
)

// A Command is one log entry: a header, and then any number of steps, each appended by one of the functions below.
// With no steps it only lets time pass.
type Command []byte

// NewCommand starts a command in buf.
//
// elapsed is the time, on the leader's monotonic clock, for which the shard has served since the last command.
// It alone moves deadlines, so neither an outage nor a jump of the wall clock can make work overdue.
// A shard that is not serving, as when the blob store is down, takes reports but deals nothing new.
func NewCommand(buf []byte, now time.Time, elapsed time.Duration, serving bool) Command {
	buf = codec.AppendUint(append(buf[:0], CommandVersion), uint64(now.UnixMilli()))
	return codec.AppendBool(codec.AppendUint(buf, uint64(elapsed.Microseconds())), serving)
}

// AppendTurn appends a machine's request, which the caller has authenticated and whose witnesses it has checked.
// Applying a command gives one Outcome for each turn, in order.
func AppendTurn(steps []byte, machine ident.Machine, enrollment ident.Enrollment, request *exchange.Request) []byte {
	steps = codec.AppendUint(codec.AppendUint(append(steps, opTurn), machine), enrollment)
	return request.Append(steps)
}

// AppendSync appends news from the directory.
func AppendSync(steps []byte, update *Update) []byte {
	encoded, err := json.Marshal(update)
	if err != nil {
		panic(err) // validated terms hold no NaN, and nothing else can fail
	}
	return codec.AppendBytes(append(steps, opSync), encoded)
}

// AppendCancel appends the end of a job, for the reason given.
func AppendCancel(steps []byte, id ident.Job, reason string) []byte {
	return codec.AppendBytes(append(append(steps, opCancel), id[:]...), []byte(reason))
}

// AppendResume appends a customer's answer to the hold whose job.Status.Notice it quotes.
func AppendResume(steps []byte, id ident.Job, notice uint32) []byte {
	return codec.AppendUint(append(append(steps, opResume), id[:]...), notice)
}

// AppendCheckpoint appends the closing of a job's open transcript record, so that a checkpoint can cover all so far.
func AppendCheckpoint(steps []byte, id ident.Job) []byte {
	return append(append(steps, opCheckpoint), id[:]...)
}

// AppendAdopt appends the move to an edition of the rules, which every replica must be able to apply. There is no way back.
func AppendAdopt(steps []byte, rules Rules) []byte { return append(steps, opAdopt, uint8(rules)) }
