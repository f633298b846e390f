package kernel

import (
	"encoding/json"

	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// EntryVersion is the first byte of a log entry.
const EntryVersion = 3

// The commands. Their numbers are stored.
const (
	opTurn uint8 = iota + 1
	// opFollowUndated is opFollow in the logs of earlier releases, whose jobs date no loss of a tag.
	opFollowUndated
	opCancelAll
	// Each of these starts with a job's ID.
	opStore
	opInherit
	opSetLimit
	opSetWindow
	opSetReaders
	opFormCombine
	opSplit
	opGiveUp
	opResume
	opCancel
	opCheckpoint
	opSetNote
	opSetTickets
	opList
	opDrawLot
	// These name no job.
	opConfront
	opStop
	opFollow
	// These start with a job's ID too.
	opRule
	opBeginInstalment
)

const anyLength = 1 << 30

// An Entry is a list of commands, of which a policy may write only [Commands]. Each method appends one. Two lists are joined by appending their bytes.
type Entry []byte

// NewEntry starts, in buf, a list that can go in the log.
func NewEntry(buf []byte) Entry { return append(buf[:0], EntryVersion) }

// Follow applies news from the directory: bars, tags, merges, and jobs to open and drop.
func (e Entry) Follow(update *feed.Update) Entry {
	return codec.AppendBytes(append(e, opFollow), must.Get(json.Marshal(update)))
}

// CancelAll ends every running job, which is how a restored shard starts. It forgets all tags, which the restored directory gives anew.
func (e Entry) CancelAll(reason string) Entry {
	return codec.AppendBytes(append(e, opCancelAll), []byte(reason))
}

func (e Entry) about(op uint8, id ident.Job) []byte { return append(append(e, op), id[:]...) }

// Store records that the job's next groups, from first on, are in the blob store as the pack with this hash.
func (e Entry) Store(id ident.Job, first, groups uint32, pack ident.Hash) Entry {
	return append(codec.AppendUint(codec.AppendUint(e.about(opStore, id), first), groups), pack[:]...)
}

// Inherit gives a rerun the nth part of [Job.Charges] of the run before it.
func (e Entry) Inherit(id ident.Job, n uint32, part []byte) Entry {
	return codec.AppendBytes(codec.AppendUint(e.about(opInherit, id), n), part)
}

// Resume is the customer's choice to go on after so many findings. It cannot answer a later one.
func (e Entry) Resume(id ident.Job, findings uint32) Entry {
	return codec.AppendUint(e.about(opResume, id), findings)
}

// Cancel ends a job. Accepted results stay, and nothing that was read is refunded.
func (e Entry) Cancel(id ident.Job, reason string) Entry {
	return codec.AppendBytes(e.about(opCancel, id), []byte(reason))
}

// Checkpoint makes every event so far visible in the job's transcript.
func (e Entry) Checkpoint(id ident.Job) Entry { return e.about(opCheckpoint, id) }

// Apply runs one committed entry. If wanted, it returns what came of it, which never affects the state.
// Only a ledger writes entries and the log checks their integrity, so one that cannot be read stops the replica.
func (k *Kernel) Apply(entry []byte, wanted bool) Outcome {
	r := codec.NewReader(entry)
	if codec.Uint[uint8](&r) != EntryVersion {
		r.Fail()
	}
	k.out.reset(wanted)
	for r.More() {
		op := codec.Uint[uint8](&r)
		if op != opTurn && k.waiting > 0 || k.waiting == len(k.turns) {
			k.takeTurns()
		}
		if op != opDrawLot && len(k.lots) > 0 || len(k.lots) == lotsAhead {
			k.drawLots()
		}
		switch op {
		case opTurn:
			k.turns[k.waiting].read(&r)
			k.waiting++
		case opFollow, opFollowUndated:
			var update feed.Update
			if json.Unmarshal(r.Bytes(anyLength), &update) != nil {
				r.Fail()
				break
			}
			k.follow(&update, op == opFollow)
		case opCancelAll:
			reason := r.Bytes(anyLength)
			for _, j := range k.jobs {
				j.cancel(reason)
			}
			k.rolledBack, k.tags, k.epoch = false, nil, 0
		case opConfront:
			lost := k.Lacks(codec.Uint[ident.Machine](&r), codec.Uint[ident.Enrollment](&r), codec.Uint[uint64](&r))
			k.rolledBack = k.rolledBack || lost
		case opStop:
			k.rolledBack = true
		default:
			k.command(op, &r)
		}
	}
	if err := r.Err(); err != nil {
		panic(err)
	}
	k.takeTurns()
	k.drawLots()
	return k.out.Outcome
}

// takeTurns serves, in order, the turns that have been read.
func (k *Kernel) takeTurns() {
	turns := k.turns[:k.waiting]
	k.warmTurns(turns)
	for i := range turns {
		k.turn(&turns[i])
		clear(turns[i].Reports) // they point into the entry
	}
	k.waiting = 0
}

// A dueLot has been read, and is drawn before any command of another kind runs.
type dueLot struct {
	job  *Job
	task ident.Task
	Lot
}

// drawLots draws, in order, the lots that have been read.
func (k *Kernel) drawLots() {
	k.warmLots(k.lots)
	for _, due := range k.lots {
		due.job.drawLot(due.task, due.Lot)
	}
	clear(k.lots)
	k.lots = k.lots[:0]
}

// command runs one that names a job. For a job that the shard lacks, it runs on an ended one that nobody sees.
func (k *Kernel) command(op uint8, r *codec.Reader) {
	var id ident.Job
	r.Fill(id[:])
	j := k.byID[id]
	if j == nil {
		j = &Job{ended: cancelled}
	}
	switch op {
	case opStore:
		first, groups := codec.Uint[uint32](r), codec.Uint[uint32](r)
		var pack ident.Hash
		r.Fill(pack[:])
		j.store(first, groups, pack)
	case opInherit:
		j.inherit(codec.Uint[uint32](r), r.Bytes(anyLength))
	case opSetLimit:
		j.setLimit(codec.Uint[uint32](r))
	case opSetWindow:
		j.setWindow(codec.Uint[uint32](r))
	case opSetReaders:
		j.setReaders(codec.Uint[ident.Task](r), int(codec.Uint[uint8](r)))
	case opFormCombine:
		j.formCombine(codec.List[uint32](r, nil, anyLength))
	case opSetTickets:
		j.setTickets(codec.Uint[uint32](r))
	case opList:
		j.list(codec.List[ident.Enrollment](r, nil, anyLength))
	case opDrawLot:
		k.lots = append(k.lots, dueLot{j, codec.Uint[ident.Task](r), Lot{codec.Uint[uint8](r), codec.Uint[uint32](r), r.Bool()}})
	case opSplit:
		j.split(codec.Uint[ident.Task](r))
	case opGiveUp:
		j.giveUp(codec.Uint[ident.Task](r), codec.Uint[exchange.Failure](r))
	case opResume:
		j.resume(codec.Uint[uint32](r))
	case opRule:
		j.rule(int(codec.Uint[uint32](r)), codec.List[uint32](r, nil, anyLength))
	case opBeginInstalment:
		j.beginInstalment(codec.Uint[uint32](r))
	case opCancel:
		j.cancel(r.Bytes(anyLength))
	case opCheckpoint:
		j.transcript.CloseRecord()
	case opSetNote:
		j.note = append([]byte(nil), r.Bytes(anyLength)...)
	default:
		r.Fail()
	}
}
