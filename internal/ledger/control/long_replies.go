package control

import (
	"context"
	"sync"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A long reply whose reader has got no further gives way to another after yieldsAfter, and goes in any case after keptFor.
const yieldsAfter, keptFor = 20 * time.Second, 5 * time.Minute

// longReplies are those that callers are fetching in pages. To lose one costs only a repeat of its call.
type longReplies struct {
	// room is in bytes, and one token may have one of sendingParts. A reply that is larger than either is kept alone there.
	room int

	mu   sync.Mutex
	kept map[replyName]*keptReply
}

type replyName struct{ token, name ident.Hash }

type keptReply struct {
	bytes []byte
	// furthest is the last byte that was fetched, at the time moved.
	furthest int
	moved    time.Time
	expiry   *time.Timer
}

func newLongReplies(room int64) *longReplies {
	return &longReplies{room: int(room), kept: map[replyName]*keptReply{}}
}

func (l *longReplies) keep(name replyName, reply []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.kept[name] != nil {
		return nil
	}
	for other, kept := range l.kept {
		if time.Since(kept.moved) >= yieldsAfter && l.checkRoom(name.token, len(reply)) != nil {
			l.drop(other)
		}
	}
	if err := l.checkRoom(name.token, len(reply)); err != nil {
		return err
	}
	l.kept[name] = &keptReply{bytes: reply, moved: time.Now(), expiry: time.AfterFunc(keptFor, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.drop(name)
	})}
	return nil
}

func (l *longReplies) checkRoom(token ident.Hash, bytes int) error {
	var own, all int
	for name, kept := range l.kept {
		if all += len(kept.bytes); name.token == token {
			own += len(kept.bytes)
		}
	}
	switch {
	case own > 0 && own+bytes > l.room/sendingParts:
		return api.Errorf(api.Unavailable, "this account has too many long replies in progress at once")
	case all > 0 && all+bytes > l.room:
		return api.Errorf(api.Unavailable, "the ledger has too many long replies in progress at once")
	}
	return nil
}

func (l *longReplies) drop(name replyName) {
	if kept := l.kept[name]; kept != nil {
		kept.expiry.Stop()
		delete(l.kept, name)
	}
}

func (l *longReplies) page(name replyName, from int) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := l.kept[name]
	if kept == nil || from < 0 || from >= len(kept.bytes) {
		return nil, api.Errorf(api.NotFound, "this ledger has no such page of a reply: repeat the call")
	}
	end := min(from+api.PageBytes, len(kept.bytes))
	if end == len(kept.bytes) {
		l.drop(name)
	} else if end >= kept.furthest+api.PageBytes {
		kept.furthest, kept.moved = end, time.Now()
		kept.expiry.Reset(keptFor)
	}
	return kept.bytes[from:end], nil
}

func (c *caller) keepReply(name ident.Hash, reply []byte) error {
	return c.long.keep(replyName{c.token, name}, reply)
}

func (c *caller) replyPage(_ context.Context, request api.ReplyPageRequest) (api.SegmentBytes, error) {
	page, err := c.long.page(replyName{c.token, request.Name}, request.From)
	return api.SegmentBytes{Bytes: page}, err
}
