package kernel1

import (
	"encoding/json"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// EntryVersion is the first byte of a log entry.
const EntryVersion = 2

// The commands. Their numbers are stored.
const (
	opTurn uint8 = iota + 1
	opFollow
	opCancelAll
	// Each of the rest starts with a job's ID.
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
)

const anyLength = 1 << 30

// Apply runs one committed entry. One that cannot be read stops the replica.
func (k *Kernel) Apply(entry []byte) {
	r := codec.NewReader(entry)
	if codec.Uint[uint8](&r) != EntryVersion {
		r.Fail()
	}
	var turn Turn
	version := k.version
	for r.More() {
		switch op := codec.Uint[uint8](&r); op {
		case opTurn:
			turn.read(&r)
			k.turn(&turn)
		case opFollow:
			var update feed.Update
			if json.Unmarshal(r.Bytes(anyLength), &update) != nil {
				r.Fail()
				break
			}
			k.follow(&update)
		case opCancelAll:
			reason := r.Bytes(anyLength)
			for _, j := range k.jobs {
				j.cancel(reason)
			}
		default:
			k.command(op, &r)
		}
	}
	if err := r.Err(); err != nil {
		panic(err)
	}
	if k.version != version {
		k.storeUploadedJobs()
	}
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
		j.setReaders(codec.Uint[ident.Task](r), int(readByte(r)), Deck(readByte(r)))
	case opFormCombine:
		j.formCombine(codec.List[uint32](r, nil, anyLength))
	case opSplit:
		j.split(codec.Uint[ident.Task](r))
	case opGiveUp:
		j.giveUp(codec.Uint[ident.Task](r), codec.Uint[exchange.Failure](r))
	case opResume:
		j.resume(codec.Uint[uint32](r))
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

func readByte(r *codec.Reader) uint8 {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// storeUploadedJobs is for a job that a still earlier release took whole, and that reaches its shard only now.
func (k *Kernel) storeUploadedJobs() {
	for _, j := range k.jobs {
		if j.terms().Documents == 0 && j.counts.Stored == 0 {
			j.store(0, j.terms().Groups, j.order.Manifest)
		}
	}
}
