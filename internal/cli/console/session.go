package console

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"sync"
	"time"
)

const (
	sessionLife = 12 * time.Hour
	// A token that logs in more often than sessionsPerToken loses its own oldest session, not someone else's.
	sessionsPerToken = 8
	maxSessions      = 4096
)

// A session is one login. The token stays in this process, and the browser holds only a random name for it.
type session struct {
	name    [sha256.Size]byte
	token   [sha256.Size]byte
	expires time.Time
	user    *user
}

// sessions lives in memory, so a restart logs everyone out. It holds hashes, which makes plain comparison safe.
type sessions struct {
	mu   sync.Mutex
	live []session // oldest first
}

// open starts a session for the token with the given hash, and returns its cookie value.
func (s *sessions) open(token [sha256.Size]byte, u *user, now time.Time) string {
	cookie := rand.Text()
	fresh := session{sha256.Sum256([]byte(cookie)), token, now.Add(sessionLife), u}

	s.mu.Lock()
	defer s.mu.Unlock()
	same := 0
	for i := len(s.live) - 1; i >= 0; i-- {
		if s.live[i].token == fresh.token {
			same++
			if same == sessionsPerToken {
				s.live = slices.Delete(s.live, i, i+1)
			}
		}
	}
	for len(s.live) > 0 && (len(s.live) >= maxSessions || now.After(s.live[0].expires)) {
		s.live = slices.Delete(s.live, 0, 1)
	}
	s.live = append(s.live, fresh)
	return cookie
}

// find returns the user of a live session, or nil.
func (s *sessions) find(cookie string, now time.Time) *user {
	name := sha256.Sum256([]byte(cookie))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, session := range s.live {
		if session.name == name && now.Before(session.expires) {
			return session.user
		}
	}
	return nil
}

func (s *sessions) close(cookie string) {
	name := sha256.Sum256([]byte(cookie))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = slices.DeleteFunc(s.live, func(session session) bool { return session.name == name })
}
