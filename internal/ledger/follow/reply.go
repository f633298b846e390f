package follow

import (
	"capline/internal/base/codec"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A reply is a portion of an update on its way to a shard, with its enrollments attached.
// After a cold start every shard asks for all of them at once, which as JSON would take ten times the pages.
type reply struct {
	directory.Portion
	rpc.Attachment
}

func replyOf(update directory.Portion) reply {
	var attached []byte
	var last ident.Enrollment
	for _, e := range update.Enrollments {
		attached = codec.AppendUint(codec.AppendUint(attached, e.ID-last), e.Presence)
		attached, last = codec.AppendBool(codec.AppendBool(attached, e.Barred), e.Suspended), e.ID
	}
	update.Enrollments = nil
	return reply{update, rpc.Attachment{Attached: attached}}
}

func (p reply) portion() (directory.Portion, error) {
	const leastBytes = 4
	p.Enrollments = make([]feed.Enrollment, 0, len(p.Attached)/leastBytes)
	r := codec.NewReader(p.Attached)
	for id := ident.Enrollment(0); r.More(); {
		id += codec.Uint[ident.Enrollment](&r)
		p.Enrollments = append(p.Enrollments, feed.Enrollment{ID: id, Presence: codec.Uint[roster.Presence](&r), Barred: r.Bool(), Suspended: r.Bool()})
	}
	return p.Portion, r.Err()
}
