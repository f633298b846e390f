package wire

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Message is what one replica sends to another: a Raft message or a Report.
type Message struct {
	Group GroupID
	// From is not encoded: the connection says who is speaking.
	From NodeID
	// FromBoot and ToBoot are the random numbers that the two replicas drew when
	// they started. A message with the right ToBoot was made after the receiver's
	// boot, so the number serves as the nonce of recovery.
	FromBoot, ToBoot uint64
	// Lineage and MembershipIndex identify the newest membership the sender knows.
	Lineage, MembershipIndex uint64
	// Fit says that the sender is cleared and has applied nearly all it holds.
	Fit bool
	Standing

	Raft *pb.Message
	// Digest is that of the entry before an append's first, of the one that a heartbeat commits, or of the one acknowledged.
	Digest Digest
	Report *Report
}

// Report is a replica's account of itself, from which others recover.
type Report struct {
	// Ask requests a report in return.
	Ask   bool
	Leads bool
	// Fencing says that the sender has won the votes of its term, and waits for the mark.
	Fencing bool
	// Lost says that the sender's disk was empty or damaged and has not caught up.
	Lost bool
	// Padded makes it as large as entries are, and sends it their way. GotPadded is the answer to that.
	Padded, GotPadded bool
	// Trails leaves out the padding, for a report that follows another's on its connection. It is not encoded.
	Trails bool
	// Round is the sender's round of questions, and Answers the latest of the
	// receiver's that it has seen.
	Round, Answers uint64
	Term           uint64
	Last           Position
	// Known is the newest membership that the sender knows to be committed, and
	// Pending lists the voters of any later ones in its log.
	Known   Membership
	Pending []Member
	// Barrier, if not zero, is an entry that the sender appended after it learnt
	// of the receiver's boot, and has committed.
	Barrier Position
}

const (
	flagFit = 1 << iota
	flagReport
	flagAsk
	flagLeads
	flagLost
	flagReject
	flagFencing
	flagStoreAils
	flagPadded
	flagGotPadded
	// standingUnit is the lowest of the handicap's three bits. The pace's two are above them, and then the surplus.
	standingUnit
)

// paddingSize fills the largest packets that a network may have.
const paddingSize = 10 << 10

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

// Bulk reports whether m may be large, and so must not delay heartbeats.
func (m *Message) Bulk() bool {
	return m.Raft.GetType() == pb.MsgApp || m.Report != nil && m.Report.Padded
}

// Append appends the encoding of m. A snapshot travels apart from its message.
func (m *Message) Append(b []byte) []byte {
	b = AppendUints(b, uint64(m.Group), m.FromBoot, m.ToBoot, m.Lineage, m.MembershipIndex)
	flags := flagIf(m.Fit, flagFit) | flagIf(m.StoreAils, flagStoreAils) | (uint64(m.Handicap)+8*uint64(m.Pace)+32*uint64(m.Surplus))*standingUnit
	if r := m.Report; r != nil {
		flags |= flagReport | flagIf(r.Ask, flagAsk) | flagIf(r.Leads, flagLeads) | flagIf(r.Lost, flagLost) | flagIf(r.Fencing, flagFencing)
		flags |= flagIf(r.Padded, flagPadded) | flagIf(r.GotPadded, flagGotPadded)
		b = AppendUints(b, flags, r.Round, r.Answers, r.Term, r.Last.Term, r.Last.Index, r.Barrier.Term, r.Barrier.Index)
		b = appendMembers(AppendMembership(b, r.Known), r.Pending)
		if r.Padded && r.Trails {
			b = appendBytes(b, nil)
		} else if r.Padded {
			b = appendBytes(b, make([]byte, paddingSize))
		}
		return b
	}
	r := m.Raft
	b = AppendUints(b, flags|flagIf(r.GetReject(), flagReject), uint64(r.GetType()),
		r.GetTerm(), r.GetLogTerm(), r.GetIndex(), r.GetCommit(), r.GetRejectHint())
	return append(AppendEntries(appendBytes(b, r.GetContext()), r.GetEntries()), m.Digest[:]...)
}

// DecodeMessage decodes what node from sent to node to. The result points into b.
func DecodeMessage(b []byte, from, to NodeID) (*Message, error) {
	d := NewDecoder(b)
	m := &Message{
		Group: GroupID(d.atMost(math.MaxUint32)), From: from,
		FromBoot: d.Uint(), ToBoot: d.Uint(), Lineage: d.Uint(), MembershipIndex: d.Uint(),
	}
	flags := d.Uint()
	standing := flags / standingUnit
	m.Fit, m.Standing = flags&flagFit != 0, Standing{Handicap(standing % 8), Handicap(standing / 8 % 4), uint16(standing / 32), flags&flagStoreAils != 0}
	if flags&flagReport != 0 {
		m.Report = &Report{
			Ask: flags&flagAsk != 0, Leads: flags&flagLeads != 0, Lost: flags&flagLost != 0, Fencing: flags&flagFencing != 0,
			Padded: flags&flagPadded != 0, GotPadded: flags&flagGotPadded != 0,
			Round: d.Uint(), Answers: d.Uint(),
			Term: d.Uint(), Last: d.Position(), Barrier: d.Position(), Known: d.Membership(), Pending: d.members(),
		}
		if m.Report.Padded {
			d.bytes()
		}
	} else {
		m.Raft = d.raftMessage(from, to, flags&flagReject != 0)
		m.Digest = d.Digest()
	}
	return m, d.Finish()
}

func (d *Decoder) raftMessage(from, to NodeID, reject bool) *pb.Message {
	// One allocation holds the message and the fields that it points to.
	box := &struct {
		message                                      pb.Message
		kind                                         pb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{
		kind: pb.MessageType(d.atMost(math.MaxInt32)), from: uint64(from), to: uint64(to), reject: reject,
		term: d.Uint(), logTerm: d.Uint(), index: d.Uint(), commit: d.Uint(), hint: d.Uint(),
	}
	m := &box.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &box.kind, &box.from, &box.to, &box.term, &box.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &box.index, &box.commit, &box.hint, &box.reject
	m.Context = d.bytes()
	m.Entries = d.Entries(box.index)
	switch box.kind {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgSnap, pb.MsgTimeoutNow,
		pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp:
	default:
		d.fail()
	}
	if box.term == 0 { // Raft would take it for a message from this node
		d.fail()
	}
	return m
}
